"""A search that a slow shard holds up sees half of a patch (S1, S9). The patch opens one claim and closes another,
so one is open at every revision. The answer has neither, and is not partial.

Cause: gateway/read/search/relabelled.go passes over a document that is patched after its shard has answered, unless
the shard had proposed it or the search has no query. CONTROL=1 patches before the search.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster, Json, add, doc, finish, port

c = Cluster(port(21000), "--shards", "2", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
slow, ids = c.names("index")[1], [f"claim{i}" for i in range(20)]
granted = c.perms(*[add("doc:" + d, "viewer", "user:ana") for d in ids])["token"]
stored = c.put(*[doc(d, "flood", metadata={"status": "closed"}) for d in ids])["token"]
c.search("ana", "flood", granted, stored, wait=True)
c.pause(slow)
first, second = [result["documentId"] for result in c.search("ana", "flood")["results"][:2]]  # of the other shard
c.resume(slow)
time.sleep(2)


def patch(**statuses: str) -> str:
    patches = [{"document_id": d, "metadata": {"status": status}} for d, status in statuses.items()]
    return str(c.call("DocumentService/PatchDocuments", {"patches": patches})["token"])


def search() -> Json:
    query = {"user": "ana", "text": "flood", "sort": "status:asc", "where": {"status": {"eq": "open"}}}
    return c.call("SearchService/Search", {**query, "require_complete": True})


c.search("ana", "flood", patch(**{first: "open"}), wait=True)
swap = {second: "open", first: "closed"}
if os.environ.get("CONTROL"):
    patch(**swap)
c.pause(slow)
answer = ThreadPoolExecutor().submit(search)
time.sleep(0.2)
patch(**swap)
time.sleep(0.2)
c.resume(slow)
found = [result["documentId"] for result in answer.result().get("results", [])]
finish(len(found) != 1, f"one claim was open at every revision, and the search found {found}")
