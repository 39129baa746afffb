"""After the upgrade from 0.3.1, the first import of an unchanged folder gives every file a new version. A retraction
that names the version which its caller read before that import is then refused, and the file stays in service.

Promise: "Loading the same files twice makes no new versions" (docs/reference/importing.md). Cause: a file's name,
date and link come as a patch, and a patch raises the number (Load.patched_keys; schema/keys/touch.go). RELEASE_031
is the binary of 0.3.1. CONTROL=1 has this release make the first import too.
"""

import json
import os
import subprocess

from lib import PICKET, PROCESSES, ROOT, Cluster, add, finish, port, write

OLD = PICKET if os.environ.get("CONTROL") else os.environ["RELEASE_031"]
c = Cluster.__new__(Cluster)
c.dir, c.processes = ROOT + "/c", {}


def old(*args):
    return subprocess.check_output([OLD, *args, "--dir", c.dir], timeout=120)


info = json.loads(
    old(
        "init",
        "--base-port",
        str(port(7400)),
        "--shards",
        "1",
        "--replicas",
        "1",
        "--store-replicas",
        "1",
        "--gateways",
        "1",
        "--json",
    )
)
c.key, c.nodes = info["admin_key"], {n["name"]: n for n in info["nodes"]}
for n in c.nodes:
    c.processes[n] = subprocess.Popen([OLD, "node", "--dir", c.dir, "--name", n], stderr=subprocess.DEVNULL)
    PROCESSES.append(c.processes[n])
old("status", "--wait", "60s")
write("files/letter.txt", "Water entered the cellar.\n")
old("import", "--folders", ROOT + "/files")
c.perms(add("folder:files", "viewer", "user:ana"))
before = c.get("ana", "files/letter.txt")["version"]
c.stop("gateway-0")
c.stop(*(n for n in c.nodes if n != "gateway-0"))
c.start(*c.nodes)
c.healthy()
c.cli("upgrade", "finalize")
c.healthy()
c.cli("import", "--folders", ROOT + "/files")
after = c.get("ana", "files/letter.txt")["version"]
reply = c.call(
    "DocumentService/RetractDocuments",
    {"retractions": [{"document_id": "files/letter.txt", "expected_version": before}]},
    check=False,
)
finish(
    after != before,
    f"the unchanged file went from version {before} to {after}, and a retraction of version {before} got {reply.get('code', 'a token')}",
)
