"""D9 and promise 7 (S4): damaged segments are recomputed, and a search by words that isn't `partial` is exact.

Postings are read from their file, whose checksums are checked only at a start, a merge or an erasure. While one replica
of three runs, 512 KiB of that file turn to zeros. Searches that it answers miss chunks, without `partial`, though its
peers are sound, and 30 s later `picket status` still exits 0. CONTROL=1 restarts the replica after the damage.
"""

import glob
import json
import os
import time

from lib import Cluster, add, doc, finish, port

c = Cluster(port(8300), "--shards", "1", "--replicas", "3", "--store-replicas", "1", "--gateways", "1", start=False)
config = json.load(open(c.dir + "/cluster.json"))
config["settings"]["staging_epoch"] = "2s"
json.dump(config, open(c.dir + "/cluster.json", "w"))
c.start(*c.nodes)
c.healthy()
bad, *peers = c.names("index")
granted = c.perms(*[add(f"doc:d{i}", "viewer", "user:ana") for i in range(400)])["token"]
stored = c.put(*[doc(f"d{i}", *[f"claim q{i * 100 + j}q" for j in range(100)]) for i in range(400)])["token"]
for _ in range(600):
    if glob.glob(c.data(bad) + "/segments/*.catalog"):
        break
    time.sleep(0.1)
time.sleep(3)
c.healthy()


def wrong_answers():
    wrong = 0
    for first in range(0, 40_000, 16):
        reply = c.search(
            "ana", " ".join(f"q{n}q" for n in range(first, first + 16)), granted, stored, wait=first == 0, limit=16
        )
        wrong += len(reply.get("results", [])) < 16 and not reply.get("partial")
    return wrong


assert wrong_answers() == 0
path = max(glob.glob(c.data(bad) + "/segments/*.postings"), key=os.path.getsize)
with open(path, "r+b") as f:
    f.seek(os.path.getsize(path) * 4 // 5 & ~4095)
    f.write(bytes(512 << 10))
if os.environ.get("CONTROL"):
    c.stop(bad)
    c.start(bad)
time.sleep(30)
c.healthy()
together = wrong_answers()
c.stop(*peers)
time.sleep(1)
alone = wrong_answers()
finish(
    together or alone,
    f"status exits 0; {together} of 2,500 searches lack matches without partial, and {alone} from that replica alone",
)
