"""A6, A3 ("a clean stop ...: nothing"), O16 (minor: docs/audit.md advises to stop a gateway before moving it; picket
move and docs/resharding.md don't).

A running gateway is moved. It learns of that and stops by itself, with exit 0, and all of its trail is on a second
node. Its certificate is revoked by then, so it can't close its chain. audit verify then fails with a gap, "the
gateway's disk was lost or went back", though every response is there, and does so for as long as the chain is kept.

CONTROL=1 stops the gateway first.
"""

import os
import time

from lib import Cluster, add, doc, finish, port

c = Cluster(port(13300), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "2")
c.put(doc("memo", "The reserve is two million."))
c.perms(add("doc:memo", "viewer", "user:ana"))
assert c.sees("ana", "memo", gw=1)
time.sleep(3)
if os.environ.get("CONTROL"):
    c.stop("gateway-1")
moved = c.cli("move", "--name", "gateway-1", "--host", "127.0.0.2", check=False)
if moved.returncode:
    finish(False, "refused: " + moved.text)
assert c.procs["gateway-1"].wait(30) == 0
c.wipe("gateway-1")
c.start("gateway-1")
c.healthy()
r = c.cli("audit", "verify", check=False)
finish(r.returncode == 1, r.text)
