"""B11, L1. One chunk of a 5 MB document of identifiers is retracted. Half a minute later, every search that finds the
document still takes 2 s, until its fingerprints are made. CONTROL=1 leaves out the retraction.
"""

import os
import time

from lib import Cluster, add, doc, finish, port

c = Cluster(port(11000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.perms(add("doc:dump", "viewer", "user:ana"))
token = c.put(doc("dump", *[os.urandom(30000).hex(":") + f" word{i}" for i in range(60)]))["token"]
c.search("ana", "word1", token, wait=True, check=False)
if not os.environ.get("CONTROL"):
    c.call(
        "DocumentService/RetractDocuments",
        {"retractions": [{"document_id": "dump", "chunks": [3], "expected_version": 1}]},
    )
time.sleep(30)
took = []
for _ in range(4):
    began = time.time()
    r = c.call("SearchService/Search", {"user": "ana", "text": "word10", "mode": "SEARCH_MODE_KEYWORD"})
    took.append(round(time.time() - began, 2))
finish(min(took) > 1.5, f"the searches took {took} s")
