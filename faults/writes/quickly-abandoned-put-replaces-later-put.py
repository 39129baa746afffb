"""Promise 8. A gateway stalls for 0.15 s with a bare put unread. Its caller gives up after 50 ms, behind a proxy that
keeps the connection. A newer text is acknowledged at the other gateway, and the put then replaces it.
With CONTROL=1 the connection is closed.
"""

import http.client
import json
import os
import time

from lib import Cluster, add, doc, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "2")
c.perms(add("doc:claim", "viewer", "user:ana"))
headers = {"Authorization": "Bearer " + c.key, "Content-Type": "application/json"}
for i in range(10):  # on a busy machine the stall may pass 250 ms
    time.sleep(0.6)
    proxy = http.client.HTTPConnection(c.nodes["gateway-0"]["url"].split("//")[1], timeout=10)
    proxy.connect()
    c.pause("gateway-0")
    body = json.dumps({"documents": [doc("claim", f"Draft {i}.")]})
    proxy.request("POST", "/picket.v1.DocumentService/PutDocuments", body, headers)
    time.sleep(0.05)  # here the caller gives up
    if os.environ.get("CONTROL"):
        proxy.close()
    c.call("DocumentService/PutDocuments", {"documents": [doc("claim", f"Final {i}.")]}, gw=1)
    c.resume("gateway-0")
    time.sleep(0.4)
    if "Draft" in str(c.get("ana", "claim", gw=1)):
        finish(True, f"in try {i + 1} the abandoned put replaced the later one")
finish(False, "every later put held")
