"""Promise 7 (S1, S10): unless `partial` is set, a search returns `limit` results whenever there are that many, and with
`max_per_document` "others fill the answer". `partial` is for a shard that can't be reached (S3).

A cluster has three shards, of which one has over a million chunks. Some chunks are just less similar to the question
than `min_similarity` and have none of its words, so they are no matches. Others have one of its words, and are. 1. With
max_per_document 1, a document that has one of each kind is left out, and the answer is short without `partial`. 2.
Among thirty such near misses, the healthy cluster finds none of five matches and says `partial`, every time.

CONTROL=1 loads 1,000,000 chunks into that shard instead of 1,100,000.
"""

import json
import math
import os

from lib import Cluster, add, doc, finish, port, say

c = Cluster(port(7900), "--shards", "3", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def documents_in_first_shard():
    nodes = json.loads(c.cli("status", "--json", "--wait", "30s").stdout)["nodes"]
    return next(int(n.get("documents", 0)) for n in nodes if n["name"] == "index-0-0")


ids, n = [], 0
while len(ids) < 49:  # so that only one shard need be filled
    n += 1
    c.put(doc(f"d{n}", "first draft"))
    if documents_in_first_shard() > len(ids):
        ids.append(f"d{n}")
for id in ids[38 : 48 if os.environ.get("CONTROL") else 49]:
    c.put(doc(id, *[f"filler {i} {id}" for i in range(100_000)]), timeout=120)

QUESTION = {"text": "burst pipe cellar", "vector": [1] + [0] * 63}


def chunk(text, similarity, i):
    vector = [similarity] + [0] * 63
    vector[1 + i] = math.sqrt(1 - similarity**2)
    return {"text": text, "vector": vector}


def near_miss(i):
    return chunk("Water came through the ceiling.", 0.61, i)  # min_similarity is 0.625


def match(i):
    return chunk("The plumber came on Monday and replaced a pipe under the sink.", 0.1, i)


stored = c.put(
    *[{"id": id, "chunks": [near_miss(0), match(1)]} for id in ids[:3]],
    *[{"id": id, "chunks": [near_miss(i) if i < 30 else match(i)]} for i, id in enumerate(ids[3:38])],
)["token"]
granted = c.perms(*[add("doc:" + id, "viewer", "user:ana" if i < 3 else "user:bo") for i, id in enumerate(ids[:38])])[
    "token"
]
c.healthy()


def search(user, **more):
    reply = c.call(
        "SearchService/Search",
        {"user": user, **QUESTION, "at_least": [stored, granted], "wait_for_index": True, **more},
    )
    found = len(reply.get("results", [])), reply.get("partial", False)
    say(f"{user} {more}: {found[0]} results, partial {found[1]}")
    return found


assert search("ana") == (3, False)
capped = [search("ana", max_per_document=1) for _ in range(3)]
crowded = [search("bo") for _ in range(3)]
finish(
    set(capped) != {(3, False)} or set(crowded) != {(5, False)},
    f"(results, partial) were {capped[-1]} for 3 matching documents, and {crowded[-1]} for 5 matches",
)
