"""Another feed has retracted and deleted its index.md. A confined key can't then add an index.md of its own, and is
told that the file lies outside or that text has moved. Neither is so.

Promise (credentials.md): a confined import loads all that it may, and leaves out only what has come from outside.

Cause: onlyLends and findStranded (internal/ingest/tree/confined.go) strand a mere namesake of a retracted file.

CONTROL=1 gives the file another name.
"""

import os
import subprocess

from lib import PICKET, ROOT, Cluster, finish, port, write

c = Cluster(port(11000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
key = c.cli("key", "create", "--scope", "documents,permissions", "--folder", "marine", "marine").stdout.strip()


def confined(*args):
    return subprocess.run(
        [PICKET, *args, "--url", c.nodes["gateway-0"]["url"], "--source", "marine"],
        env={**os.environ, "PICKET_KEY": key, "XDG_CACHE_HOME": ROOT + "/cache"},
    ).returncode


write("legal/index.md", "Counsel thinks that the claim against the broker will fail.\n")
write("legal/other.md", "Another matter altogether is noted here.\n")
c.cli("import", "--folders", ROOT + "/legal")
c.retract("legal/index.md")
write("marine/" + ("list.md" if os.environ.get("CONTROL") else "index.md"), "Cargo on deck is not covered.\n")
os.remove(ROOT + "/legal/index.md")
c.cli("import", "--folders", ROOT + "/legal")
codes = [confined("import", "--folders", ROOT + "/marine") for _ in range(2)]
finish(any(codes), f"the imports exit with {codes}; review says {c.cli('review').text[:200]!r}")
