"""D9 and promise 7 (S2): damaged segments are recomputed, and a vector search's scores are within 0.02 of exact.

With a model's vectors, a saved segment's codes are read from its file, whose checksums are checked only at a start.
While the node runs, 64 KiB of that file turn to zeros. The chunks there are no longer found, even by their own vectors,
without `partial`. More documents arrive, and a merge copies the damage into a new file with good checksums. After that
no restart mends it, and `picket status` exits 0. CONTROL=1 restarts the node before the merge, when the damage is still
noticed.
"""

import glob
import os
import random
import time

from lib import Cluster, add, finish, port, say

DIM = 128
c = Cluster(
    port(8100),
    "--shards",
    "1",
    "--replicas",
    "1",
    "--store-replicas",
    "1",
    "--gateways",
    "1",
    "--dimensions",
    str(DIM),
    "--embedding-model",
    "made-up",
)
[node] = c.names("index")
rng = random.Random(1)
POOL = [round(rng.gauss(0, 100)) for _ in range(100_000)]


def vector(n):
    return POOL[n : n + DIM]


def load(first, last):
    ids = range(first, last, 100)
    c.perms(*[add(f"doc:{i}", "viewer", "user:ana") for i in ids])["token"]
    c.put(
        *[{"id": str(i), "chunks": [{"text": "words", "vector": vector(i + j)} for j in range(100)]} for i in ids],
        timeout=120,
    )


def settled(other_than=None):
    for _ in range(300):
        time.sleep(0.2)
        files = glob.glob(c.data(node) + "/segments/*.vectors")
        if len(files) == 1 and files[0] != other_than and os.path.exists(files[0][:-7] + "catalog"):
            return files[0]
    raise RuntimeError("the segments were not merged and saved")


def restart():
    c.stop(node)
    c.start(node)
    c.healthy()


def missed(when):
    wrong = 0
    for n in range(0, 40_000, 50):
        reply = c.call("SearchService/Search", {"user": "ana", "vector": vector(n), "wait_for_index": n == 0})
        wrong += not reply.get("partial") and reply["results"][0]["score"] < 0.98
    say(f"{when}: {wrong} of 800 chunks are not found by their own vector")
    return wrong


load(0, 40_000)
time.sleep(5)
settled()
restart()
path = settled()
assert missed("at first") == 0
with open(path, "r+b") as f:
    f.seek(os.path.getsize(path) * 3 // 4 & ~4095)
    f.write(bytes(64 << 10))
missed("once damaged")
if os.environ.get("CONTROL"):
    restart()
    time.sleep(5)
load(40_000, 80_000)
time.sleep(5)
settled(other_than=path)
restart()
wrong = missed("after a merge and a restart, with status exiting 0")
finish(wrong, f"{wrong} of 800 sampled chunks stay lost to vector search")
