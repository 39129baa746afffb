"""W2 (contract, Errors): a request_id "with another body is invalid_argument". A retraction uses an id. While the
version store pauses for a moment, a grant with the same id and key is accepted and applied. CONTROL=1 pauses nothing.
"""

import os
import time

from lib import Cluster, add, doc, finish, port

c = Cluster(port(32060), "--shards", "1", "--replicas", "1", "--gateways", "1")
c.put(doc("a", "first file"), doc("b", "second file"))
c.call("DocumentService/RetractDocuments", {"request_id": "job-17", "retractions": [{"document_id": "a"}]})
slow = [] if os.environ.get("CONTROL") else c.names("versions")
c.pause(*slow)
began = time.time()
r = c.call(
    "PermissionService/WritePermissions",
    {"request_id": "job-17", "changes": [add("doc:b", "viewer", "user:ana")]},
    check=False,
)
c.resume(*slow)
took = time.time() - began
c.healthy()
finish(c.sees("ana", "b"), f"the second write, during a pause of {took:.2f} s, got {str(r)[:120]}")
