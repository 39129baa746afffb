"""Promise 8. A gateway stalls for 0.15 s with a bare grant unread. Its caller gives up after 50 ms, behind a proxy
that keeps the connection. A revocation is acknowledged at the other gateway, and the grant then undoes it.
With CONTROL=1 the connection is closed.
"""

import http.client
import json
import os
import time

from lib import Cluster, add, doc, finish, port, remove

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "2")
c.put(doc("claim", "The claimant's medical file."))
headers = {"Authorization": "Bearer " + c.key, "Content-Type": "application/json"}
for i in range(10):  # on a busy machine the stall may pass 250 ms
    grant = ("doc:claim", "viewer", f"user:u{i}")
    c.perms(add(*grant))
    time.sleep(0.6)
    proxy = http.client.HTTPConnection(c.nodes["gateway-0"]["url"].split("//")[1], timeout=10)
    proxy.connect()
    c.pause("gateway-0")
    body = json.dumps({"changes": [add(*grant)]})
    proxy.request("POST", "/picket.v1.PermissionService/WritePermissions", body, headers)
    time.sleep(0.05)  # here the caller gives up
    if CONTROL:
        proxy.close()
    c.perms(remove(*grant), gw=1)
    c.resume("gateway-0")
    time.sleep(0.4)
    if c.sees(f"u{i}", "claim", gw=1):
        finish(True, f"in try {i + 1} the abandoned grant undid the revocation")
finish(False, "every revocation held")
