"""A sorted search shows the version that a patch made while it ran, but not that version's best chunk (F3).

Cause: admitLatest in gateway/read/search/relabelled.go follows a listed document to its patched version with the chunk
that was best before, and late.go reads only documents that aren't winners. CONTROL=1 patches before the search.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster, Json, add, doc, finish, port

c = Cluster(port(21000), "--shards", "2", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
slow, ids = c.names("index")[1], [f"claim{i}" for i in range(20)]
granted = c.perms(*[add("doc:" + d, "viewer", "user:ana") for d in ids])["token"]
chunks = ["a flood was one of several perils that the adjuster listed in passing", "roof leak"]
stored = c.put(*[doc(d, *chunks, metadata={"status": "closed"}) for d in ids])["token"]
c.search("ana", "flood", granted, stored, wait=True)
c.pause(slow)
first = c.search("ana", "flood")["results"][0]["documentId"]  # of the other shard
c.resume(slow)
time.sleep(2)


def patch() -> None:
    c.call("DocumentService/PatchDocuments", {"patches": [{"document_id": first, "metadata": {"status": "open"}}]})


def search() -> tuple[str, str]:
    query = {"user": "ana", "text": "flood OR (status:open AND roof AND leak)", "sort": "status:desc", "limit": 20}
    answer: Json = c.call("SearchService/Search", {**query, "require_complete": True})
    return next((r["version"], r["text"]) for r in answer["results"] if r["documentId"] == first)


if os.environ.get("CONTROL"):
    patch()
c.pause(slow)
running = ThreadPoolExecutor().submit(search)
time.sleep(0.2)
patch()
time.sleep(0.2)
c.resume(slow)
during, after = running.result(), search()
finish(during[0] == after[0] and during != after, f"the search gave {during}, and the next one {after}")
