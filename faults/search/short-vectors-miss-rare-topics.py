"""Promise 7 (S2): "mean recall@10 against exact search over what the user may see is at least 0.95 for every kind of
user".

A cluster with the default 64 dimensions has 1,100,000 chunks in one shard. Nearly all are about 1,000 common topics. A
few are about one of 160 rare topics, of ten chunks each. A specialist, who may see everything, asks about the rare
topics. The answers are full and not `partial`, but lack many of the topic's chunks, which score well above the results.

The recall printed is an upper bound: a result counts as wrong only if ten known chunks beat it by 0.02 or more.

CONTROL=1 loads 1,000,000 chunks, which is too few for a segment to get cells.
"""

import math
import operator
import os
import random
import time

from lib import Cluster, add, finish, port, say

DIM, COMMON, RARE, PER_DOC = 64, 1000, 160, 50
ROWS = 1_000_000 if os.environ.get("CONTROL") else 1_100_000
rng = random.Random(int(os.environ.get("SEED", 1)))
POOL = [round(rng.gauss(0, 100)) for _ in range(2_000_000)]
NOISE = [round(rng.gauss(0, 60)) for _ in range(2_000_000)]


def draw(pool):
    at = rng.randrange(len(pool) - DIM)
    return pool[at : at + DIM]


def near(topic):
    return list(map(operator.add, topic, draw(NOISE)))


def dot(a, b):
    return sum(map(operator.mul, a, b))


def cosine(a, b):
    return dot(a, b) / math.sqrt(dot(a, a) * dot(b, b))


common, rare = [draw(POOL) for _ in range(COMMON)], [draw(POOL) for _ in range(RARE)]
known = [[near(topic) for _ in range(10)] for topic in rare]

c = Cluster(port(7850), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
ordinary = (ROWS - 10 * RARE) // PER_DOC
changes = [add("folder:all", "viewer", "user:ana")] + [
    add(f"doc:d{i}", "parent", "folder:all") for i in range(ordinary + RARE)
]
for i in range(0, len(changes), 10_000):
    granted = c.perms(*changes[i : i + 10_000])["token"]


def document(i):
    vectors = known[i] if i < RARE else [near(rng.choice(common)) for _ in range(PER_DOC)]
    return {"id": f"d{i}", "chunks": [{"text": "words", "vector": v} for v in vectors]}


order = list(range(ordinary + RARE))
rng.shuffle(order)
for i in range(0, len(order), 1000):
    stored = c.put(*map(document, order[i : i + 1000]), timeout=120)["token"]


def search(vector):
    reply = c.call(
        "SearchService/Search", {"user": "ana", "vector": vector, "at_least": [granted, stored], "wait_for_index": True}
    )
    assert not reply.get("partial") and len(reply["results"]) == 10
    return reply["results"]


search(rare[0])
for _ in range(60):  # until the shard has merged its segments
    time.sleep(2)
    if '"merging":true' not in c.cli("status", "--json", check=False).stdout.replace(" ", ""):
        break


def recall(name, question):
    right, none, example = 0, 0, ""
    for i, topic in enumerate(rare):
        q = question(topic)
        tenth, results = min(cosine(q, v) for v in known[i]), search(q)
        good = sum(r["documentId"] == f"d{i}" or r["score"] > tenth - 0.02 for r in results)
        right, none = right + good, none + (good == 0)
        if good == 0:
            example = (
                f"; in one the best result scores {results[0]['score']:.2f}, and ten visible chunks {tenth:.2f} or more"
            )
    say(f"{name}: recall@10 at most {right / 10 / RARE:.3f}; {none} of {RARE} answers have none of the ten{example}")
    return right / 10 / RARE


alike = recall("questions like the topic's chunks", near)
mixed = recall(
    "questions with some of a common topic",
    lambda t: [a + 0.6 * b for a, b in zip(t, rng.choice(common), strict=False)],
)
finish(min(alike, mixed) < 0.95, f"recall@10 is at most {alike:.3f} and {mixed:.3f}")
