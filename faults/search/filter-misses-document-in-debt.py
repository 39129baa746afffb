"""Promise 7, S1, S9: without partial, a filter keeps exactly what it describes. This is a lead of faults/README.md;
docs/search.md states it, and the contract doesn't.

One chunk of a claim is retracted while its shard is down. Once the shard is back, and until the fingerprints are taken
some seconds later, a search with require_complete and a filter on an innocent value of three words is empty and not
partial, though the other chunk is visible and indexed. CONTROL=1 leaves the shard up.
"""

import os
import time

from lib import Cluster, add, doc, finish, port

c = Cluster(port(12990), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
grant = c.perms(add("doc:claim", "viewer", "user:ana"))["token"]
FILTER = {"office": "Leeds Commercial Claims"}
c.put(doc("claim", "The roof fell in.", "The owner had not paid.", metadata=FILTER))
wrong = []
slow = [] if os.environ.get("CONTROL") else ["index-0-0"]
c.pause(*slow)
saved = c.call(
    "DocumentService/RetractDocuments",
    {"retractions": [{"document_id": "claim", "chunks": [1], "expected_version": 1}]},
)["token"]
if slow:
    c.kill(*slow)
    time.sleep(14)
    c.start(*slow)
began = time.time()
while time.time() - began < 12:
    r = c.call(
        "SearchService/Search",
        {
            "user": "ana",
            "text": "roof",
            "filter": FILTER,
            "require_complete": True,
            "at_least": [grant, saved],
            "wait_for_index": True,
        },
        check=False,
    )
    if "code" not in r and not r.get("results"):
        wrong.append(time.time())
    time.sleep(0.1)
finish(
    bool(wrong), f"{len(wrong)} complete answers were empty" + (f", over {wrong[-1] - wrong[0]:.1f} s" if wrong else "")
)
