"""The case "after an upgrade from 0.1.1, audit verify says that gateways crashed which were stopped cleanly" (A6).
Needs OLD, a binary of c850a07. Every node is stopped with SIGTERM, as the upgrade's step 3 says, stores first.

CONTROL=1 runs the new release throughout.
"""

import os
import time

import lib
from lib import Cluster, add, doc, finish, port, say

small = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
control = os.environ.get("CONTROL")
new = lib.PICKET
if not control:
    lib.PICKET = os.environ["OLD"]
c = Cluster(port(12000), *small)
c.put(doc("memo", "The reserve is two million."))
c.perms(add("doc:memo", "viewer", "user:ana"))
assert c.sees("ana", "memo")
c.stop("versions-0", "permissions-0")
c.stop("gateway-0", "index-0-0")
lib.PICKET = new
c.start(*c.nodes)
c.healthy()
time.sleep(3)
r = c.cli("audit", "verify", check=False)
say(r.text)
finish(r.returncode != 0, f"audit verify exits {r.returncode}")
