"""Repair gives a gateway's place to a spare. The admin key in the old host's bundle works until someone rotates it.

Promise Z5: a replaced node is refused. Cause: every gateway's bundle has the key itself (cluster/bundle.go), and the
controller can't end a key that the operator's programs use. CONTROL=1 rotates it.
"""

import os

from lib import ROOT, Cluster, add, finish, port

c = Cluster(port(21000), "--shards", "1", "--replicas", "1", "--repair-after", "4s")
c.cli("bundle", "--name", "gateway-1", "--out", ROOT + "/bundle")
c.cli("spare", "add")
c.start("spare-0")
c.healthy()
c.kill("gateway-1")
c.healthy()
if os.environ.get("CONTROL"):
    c.cli("rotate", "admin-key")
kept = open(ROOT + "/bundle/keys/admin.key").read().strip()
reply = c.perms(add("doc:claim", "viewer", "user:eve"), key=kept, check=False)
finish("token" in reply, f"a grant with the replaced host's key: {reply.get('message', 'acknowledged')}")
