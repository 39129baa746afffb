"""docs/search.md: hybrid search finds chunks with at least `min_similarity`, "scored by both"; results are "best
first", and a page "holds the best chunks" (S4, S10).

A search has a vector and a text with no word in it, such as an emoji. Every score is then 0, and the answer is the
first ten documents by id, not the ten nearest. CONTROL=1 sends a word that no chunk has.
"""

import math
import os

from lib import Cluster, add, finish, port, within_limits

c = Cluster(port(8200), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def vector(similarity):
    return [similarity, math.sqrt(1 - similarity**2)] + [0] * 62


docs = [{"id": f"d{i:02}", "chunks": [{"text": "water damage", "vector": vector(0.7 + i / 100)}]} for i in range(30)]
tokens = [c.perms(*[add("doc:" + d["id"], "viewer", "user:ana") for d in docs])["token"], c.put(*docs)["token"]]
reply = c.call(
    "SearchService/Search",
    {
        "user": "ana",
        "text": "zebra" if os.environ.get("CONTROL") else "\U0001f525?",
        "vector": vector(1),
        "at_least": tokens,
        "wait_for_index": True,
    },
    check=False,
)
within_limits(reply)
found = [(r["documentId"], round(r.get("score", 0), 3)) for r in reply["results"]]
finish(found[0][0] != "d29", f"d29 is the nearest and d00 the furthest; the answer is {found}")
