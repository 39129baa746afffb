"""Promise 8. A bare put waits briefly for a shard, and its caller gives up at once, behind a proxy that hides that. A
person then expires the document. The put is done within 250 ms, gets a newer basis, and the document is served again.
CONTROL=1 has no proxy.
"""

import http.client
import json
import os
import time

from lib import Cluster, add, doc, finish, port

c = Cluster(port(32200), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "2")
gateway = int(c.nodes["gateway-0"]["url"].rsplit(":", 1)[1])
served = 0
for i in range(10):
    id = f"report-{i}"
    c.perms(add("doc:" + id, "viewer", "user:ana"))
    c.put(doc(id, "The medical report."))
    time.sleep(0.6)
    c.pause("index-0-0")
    proxy = http.client.HTTPConnection("127.0.0.1", gateway)
    proxy.request(
        "POST",
        "/picket.v1.DocumentService/PutDocuments",
        json.dumps({"documents": [doc(id, "Second edition.", expires_at="2090-01-01T00:00:00Z")]}),
        {"Authorization": "Bearer " + c.key, "Content-Type": "application/json"},
    )
    time.sleep(0.08)  # here the caller gives up
    if os.environ.get("CONTROL"):
        proxy.close()
    c.call("DocumentService/SetExpiry", {"document_ids": [id], "expires_at": "2020-01-01T00:00:00Z"}, gw=1)
    c.resume("index-0-0")
    time.sleep(1)
    served += c.sees("ana", id, gw=1)
    proxy.close()
finish(served, f"{served} of 10 expired documents are served")
