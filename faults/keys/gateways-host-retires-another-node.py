"""A revocation that the CA never signed is added to one gateway's membership.json, and its checksums are taken out.
That gateway restarts and passes it on, and another gateway exits for good.

Promise: only the CA revokes a certificate. Cause: nodes believe the membership of any store replica or gateway
(cluster/membership.go Learn), since repair must work without the CA. CONTROL=1 leaves the checksums in.
"""

import json
import os
import time

from lib import Cluster, finish, port

c = Cluster(port(21000), "--shards", "1", "--replicas", "1", "--store-replicas", "1")
path = c.data("gateway-1") + "/membership.json"
while not os.path.exists(path):
    time.sleep(0.2)
c.stop("gateway-1")
membership = json.load(open(path))
membership["revoked"] = [{"name": "gateway-0", "below": 2**53 - 1, "signature": ""}]
membership["nodes"] = [node for node in membership["nodes"] if node["name"] != "gateway-0"]
if not os.environ.get("CONTROL"):
    membership.pop("checksum", None)
    membership.pop("changes_checksum", None)
with open(path, "w") as file:
    json.dump(membership, file, indent=2)
c.start("gateway-1")
until = time.time() + 20
while c.processes["gateway-0"].poll() is None and time.time() < until:
    time.sleep(0.3)
exited = c.processes["gateway-0"].poll() is not None
finish(exited, f"gateway-0 has exited: {exited}")
