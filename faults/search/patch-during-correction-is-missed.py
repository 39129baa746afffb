"""A search whose word is taken for a typo sees half of a patch (S1, Q7). The patch gives a claim the name Smyth and
marks a memo. The answer has the mark, says that nothing matches Smyth, lacks the claim, and is not partial.

Cause: gateway/read/search/typos.go learns from the shards that the word matches nothing, and then answers without
that word at a later snapshot, where only the corrections' witnesses are checked. CONTROL=1 searches between patches.
"""

import os
import threading
import time

from lib import Cluster, Json, add, doc, finish, port

c = Cluster(port(21000), "--shards", "2", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
granted = c.perms(*[add("doc:" + d, "viewer", "user:ana") for d in ("letter", "memo", "claim")])["token"]
stored = c.put(doc("letter", "Smith wrote"), doc("memo", "cellar"), doc("claim", "flood", metadata={"who": "Jones"}))[
    "token"
]
c.search("ana", "Smith", granted, stored, wait=True)
wrong: list[Json] = []
done, control = threading.Event(), bool(os.environ.get("CONTROL"))


def search() -> None:
    answer = c.call(
        "SearchService/Search", {"user": "ana", "text": "Smyth cellar", "count": True, "require_complete": True}
    )
    found = {result["documentId"]: result.get("metadata", {}) for result in answer.get("results", [])}
    if found.get("memo", {}).get("renamed") == "yes" and "claim" not in found:
        wrong.append(answer)


def keep_searching() -> None:
    while not done.is_set() and not control:
        search()


searchers = [threading.Thread(target=keep_searching) for _ in range(3)]
for searcher in searchers:
    searcher.start()
for who, renamed in [("Smyth", "yes"), ("Jones", "no")] * 100:
    patches = [
        {"document_id": "claim", "metadata": {"who": who}},
        {"document_id": "memo", "metadata": {"renamed": renamed}},
    ]
    c.call("DocumentService/PatchDocuments", {"patches": patches})
    search()
    time.sleep(0.04)
done.set()
for searcher in searchers:
    searcher.join()
corrections = [answer.get("corrections") for answer in wrong[:1]]
finish(
    wrong, f"{len(wrong)} complete answers had the patch's mark and lacked the claim that it named Smyth {corrections}"
)
