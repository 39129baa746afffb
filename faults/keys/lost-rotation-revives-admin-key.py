"""Both stores go back to before a rotation of the admin key, and the only gateway that saw it then dies. The other
takes the ended key, with which it grants access.

Promise: an ended admin key works nowhere. Cause: nothing that is up knows of the rotation, and the operator must be
able to repeat revocations while a gateway is down (gateway/lost_rotation.go). CONTROL=1 leaves that gateway running.
"""

import os
import shutil

from lib import ROOT, Cluster, add, doc, finish, port

c = Cluster(port(21000), "--shards", "1", "--replicas", "1", "--store-replicas", "1")
c.put(doc("claim", "The claim file."))
c.cli("bundle", "--name", "gateway-1", "--out", ROOT + "/bundle")
ended, older = c.key, ["permissions-0", "versions-0", "gateway-1"]
c.pause(*older)
for name in older:
    shutil.copytree(c.data(name), f"{ROOT}/{name}")
c.resume(*older)
c.cli("rotate", "admin-key")
c.key = open(c.dir + "/keys/admin.key").read().strip()
assert not c.sees("eve", "claim")
c.kill(*older)
c.wipe(*older)
for name in older:
    shutil.copytree(f"{ROOT}/{name}", c.data(name))
c.start(*older[:2])
c.start("gateway-1", dir=ROOT + "/bundle")
c.cli("status", "--wait", "8s", check=False)
if not os.environ.get("CONTROL"):
    c.kill("gateway-0")
reply = c.perms(add("doc:claim", "viewer", "user:eve"), gw=1, key=ended, check=False)
finish("token" in reply, f"a grant with the ended key: {reply.get('message', 'acknowledged')}")
