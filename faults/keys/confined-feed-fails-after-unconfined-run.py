"""After a person moves one document out, a folder key's unchanged feed exits with 1 for good, whatever is done.

Promise (credentials.md, and the error itself): it exits with 1 "until it is run once with a key that isn't
confined".

Cause: planMoves (internal/ingest/importer/confined.go) counts every feed's line that lies outside as unloaded.

CONTROL=1 moves nothing.
"""

import json
import os
import subprocess

from lib import PICKET, ROOT, Cluster, add, doc, finish, port, write

c = Cluster(port(11000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
key = c.cli("key", "create", "--scope", "documents,permissions", "--folder", "marine", "marine").stdout.strip()


def confined(*args):
    return subprocess.run(
        [PICKET, *args, "--url", c.nodes["gateway-0"]["url"], "--source", "marine"],
        env={**os.environ, "PICKET_KEY": key, "XDG_CACHE_HOME": ROOT + "/cache"},
    ).returncode


ids = ("marine/hull", "marine/cargo")
files = (
    write("feed.jsonl", "".join(json.dumps(doc(id, "The wording of " + id)) + "\n" for id in ids)),
    write("acl.csv", "object,relation,subject\n" + "".join(f"doc:{id},parent,folder:marine\n" for id in ids)),
)
assert confined("import", *files) == 0
if not os.environ.get("CONTROL"):
    c.perms(add("doc:marine/hull", "parent", "folder:legal"))
confined("import", *files)
c.cli("import", "--source", "marine", *files)  # as the error advises
code = confined("import", *files)
finish(code != 0, f"after the run with the admin key, the same files exit with {code}")
