"""Somebody counts the claims that are not closed (`where status not eq closed`, with `count` or `facets`), while a
clause is being retracted from closed claims. There are always 3 such claims. The answer has those 3 as results, but
its total is in the hundreds or thousands, and its facet of `status` lists "closed", which the filter excludes. It is
not partial, and not marked as a lower bound. No fault is needed: one request that retracts a chunk of 800 or more
documents does it. With slow shards a single retraction does (found so, by the recorder under network delay). Only
documents that the user may see are counted, so nothing leaks.

Promises S5 and P7: totals are exact to 10,000, and count the matching documents at the answer's snapshot (S14:
beside a retraction a search is whole, or partial). Cause: after a chunk's retraction a document's values are
withheld until they have been compared with the retracted text. For a negated clause, gateway/read/search/exempt.go
noteExempt tells the shards not to exclude such documents, and s.exempt only ever grows. If the comparison is saved
before the search's last snapshot, tally.go recheckTally finds nothing withheld, so it doesn't doubt the document,
and counts it by its shard's word (addListed), though the shard was told to skip the filter. Results are always held
to the filter. CONTROL=1 asks the same question without a negation (status eq open), beside the same retractions.
"""

import os
import threading
import time

from lib import Cluster, add, doc, finish, port

c = Cluster(port(21000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
where = {"status": {"eq": "open"} if os.environ.get("CONTROL") else {"not": {"eq": "closed"}}}
ROUNDS, EACH = 6, 1500


def claim(id, status):
    return doc(
        id, f"Water entered the cellar of {id}.", f"The adjuster of {id} suspects a fraud.", metadata={"status": status}
    )


batches = [[f"closed-{r}-{i}" for i in range(EACH)] for r in range(ROUNDS)]
docs = [claim(f"open-{i}", "open") for i in range(3)] + [claim(id, "closed") for batch in batches for id in batch]
tokens = [
    c.perms(
        add("folder:claims", "viewer", "user:ana"), *[add("doc:" + d["id"], "parent", "folder:claims") for d in docs]
    )["token"],
    c.put(*docs)["token"],
]
c.search("ana", "cellar", *tokens, wait=True)
answers, done = [], threading.Event()


def ask():
    while not done.is_set():
        r = c.call(
            "SearchService/Search", {"user": "ana", "where": where, "count": True, "facets": ["status"]}, check=False
        )
        if "code" not in r and not r.get("partial") and not r.get("totalIsLowerBound"):
            answers.append(r)


askers = [threading.Thread(target=ask) for _ in range(3)]
[a.start() for a in askers]
time.sleep(0.5)
assert answers and all(r["total"] == 3 for r in answers)
for batch in batches:
    c.call(
        "DocumentService/RetractDocuments",
        {"retractions": [{"document_id": id, "chunks": [1], "expected_version": 1} for id in batch]},
    )
    time.sleep(2)
done.set()
[a.join() for a in askers]
wrong = sorted((r for r in answers if r["total"] != 3), key=lambda r: r["total"])
finish(
    bool(wrong),
    f"{len(wrong)} of {len(answers)} whole answers have a total other than 3"
    + "".join(
        f"; the worst has {len(r['results'])} results, a total of {r['total']}, and the facet {r['facets'][0]['values']}"
        for r in wrong[-1:]
    ),
)
