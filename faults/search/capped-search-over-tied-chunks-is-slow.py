"""B11: answers take milliseconds, not seconds. `limit` 1,000 with `max_per_document` 1 over 1,000 documents of 400
equal chunks takes many seconds. CONTROL=1 leaves max_per_document out.
"""

import os
import time

from lib import Cluster, add, doc, finish, port, say

c = Cluster(port(8300), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
granted = c.perms(*[add(f"doc:d{i}", "viewer", "user:ana") for i in range(1000)])["token"]
for first in range(0, 1000, 20):
    stored = c.put(*[doc(f"d{i}", *["flood cover"] * 400) for i in range(first, first + 20)])["token"]
c.search("ana", "flood", granted, stored, wait=True)
took = {}
for mode in "KEYWORD", "VECTOR":
    began = time.time()
    reply = c.call(
        "SearchService/Search",
        {
            "user": "ana",
            "text": "flood cover",
            "limit": 1000,
            "mode": "SEARCH_MODE_" + mode,
            "max_per_document": 0 if os.environ.get("CONTROL") else 1,
        },
        timeout=120,
        check=False,
    )
    took[mode] = round(time.time() - began, 1)
    say(mode, len(reply.get("results", [])), reply.get("partial"), reply.get("code"))
finish(max(took.values()) > 2, f"seconds: {took}")
