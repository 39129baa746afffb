"""A retraction uses a `request_id`. While the version store is silent, a revocation with the same id
is applied, and not refused.

Only the silent store knows the id, and a revocation may not wait for it. CONTROL=1 pauses nothing.
"""

import os
import time

from lib import Cluster, add, doc, finish, port, remove

c = Cluster(port(32060), "--shards", "1", "--replicas", "1", "--gateways", "1")
c.put(doc("a", "first file"), doc("b", "second file"))
c.perms(add("doc:b", "viewer", "user:ana"))
c.call("DocumentService/RetractDocuments", {"request_id": "job-17", "retractions": [{"document_id": "a"}]})
slow = [] if os.environ.get("CONTROL") else c.names("versions")
c.kill("gateway-0")  # or it could remember the id
c.pause(*slow)
c.start("gateway-0")
time.sleep(3)
began = time.time()
r = c.call(
    "PermissionService/WritePermissions",
    {"request_id": "job-17", "changes": [remove("doc:b", "viewer", "user:ana")]},
    check=False,
)
c.resume(*slow)
took = time.time() - began
c.healthy()
finish(not c.sees("ana", "b"), f"the second write, during a pause of {took:.2f} s, got {str(r)[:120]}")
