"""D8, D9 and promise 7 (S4): damaged content is copied again, damaged segments are recomputed, and a search by words
that isn't `partial` gets its best matches exactly.

One replica's disk flips a bit in its postings and one in a chunk. The index nodes restart, and that one is up 15 s
before its peers. It makes its postings again, waits 4 s for the chunk, and goes on without it. The content is then
repaired and `picket status` exits 0, but the replica never finds that chunk by words, and doesn't say `partial`. A
restart doesn't mend it. CONTROL=1 starts the peers first.
"""

import glob
import os
import struct
import time

from lib import Cluster, add, doc, finish, port, say

c = Cluster(port(8000), "--shards", "1", "--replicas", "3", "--store-replicas", "1", "--gateways", "1")
bad, *peers = c.names("index")
granted = c.perms(add("doc:claim", "viewer", "user:ana"))["token"]
c.put(
    {"id": "claim", "chunks": [{"text": "Subsidence is excluded.", "vector": [0.6, 0.8] + [0] * 62}]},
    *[doc(f"d{i}", *[f"filler {i} {j}" for j in range(100)]) for i in range(400)],
)


def saved():
    return glob.glob(c.data(bad) + "/segments/*.catalog")


for _ in range(600):
    if saved():
        break
    time.sleep(0.1)
time.sleep(2)
c.healthy()


def finds():
    reply = c.search("ana", "subsidence", granted, wait=True)
    return bool(reply.get("results") or reply.get("partial"))


assert finds()
c.stop(bad, *peers)


def flip(path, place):
    data = bytearray(open(path, "rb").read())
    if (at := place(data)) < 0:
        return False
    data[at] ^= 1
    open(path, "wb").write(data)
    return True


assert any([flip(p, lambda data: len(data) // 2) for p in glob.glob(c.data(bad) + "/segments/*.postings")])
assert any(
    [
        flip(p, lambda data: data.find(struct.pack("<ff", 0.6, 0.8)))
        for p in glob.glob(c.data(bad) + "/**/*.blobs", recursive=True)
    ]
)
first, then = (peers, [bad]) if os.environ.get("CONTROL") else ([bad], peers)
c.start(*first)
time.sleep(15)
c.start(*then)
c.healthy()
time.sleep(10)
c.healthy()
say(
    "status exits 0; with all replicas up,",
    sum(not finds() for _ in range(300)),
    "of 300 searches are empty and not partial",
)
c.stop(*peers)
time.sleep(1)
say("the replica alone has the text:", c.get("ana", "claim")["document"]["chunks"][0]["text"])
alone = finds()
c.start(*peers)
c.stop(bad)
c.start(bad)
c.healthy()
c.stop(*peers)
time.sleep(1)
restarted = finds()
finish(not (alone and restarted), f"the replica finds the chunk by words: {alone}; after a restart: {restarted}")
