"""While the version store is down, a sync by a key that is confined to a folder, and may also load documents, saves
none of its restrictions. When the store is back, the walled user reads until the sync has run again.

Promise: docs/permissions.md, "a load without documents writes its restrictions, and then waits to do the rest".
CONTROL=1 gives the key only the scope permissions.
"""

import contextlib
import os
import subprocess

from lib import PICKET, ROOT, Cluster, add, doc, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.perms(add("folder:m", "viewer", "user:ben"))
scope = "permissions" if os.environ.get("CONTROL") else "documents,permissions"
key = c.cli("key", "create", "--scope", scope, "--folder", "m", "m").stdout.strip()


def sync(*rows: str) -> None:
    file = write("acl.csv", "\n".join(["object,relation,subject", "doc:m/d,parent,folder:m", *rows, ""]))
    command = [PICKET, "sync", file, "--as-of", "now", "--source", "m", "--allow-unknown"]
    env = {**os.environ, "PICKET_KEY": key, "XDG_CACHE_HOME": ROOT}
    subprocess.run([*command, "--url", c.nodes["gateway-0"]["url"]], env=env, timeout=25, check=True)


sync()
c.put(doc("m/d", "The reserve is nine hundred pounds."))
assert c.sees("ben", "m/d")
c.kill("versions-0")
with contextlib.suppress(subprocess.TimeoutExpired):  # as a job's time limit would
    sync("doc:m/d,blocked,user:ben")
c.start("versions-0")
c.healthy()
finish(c.sees("ben", "m/d"), f"the walled user reads: {c.sees('ben', 'm/d')}")
