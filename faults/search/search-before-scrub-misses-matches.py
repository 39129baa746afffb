"""S4, D9: a search by words that isn't `partial` is exact. Between damage to the postings and the scrub's next pass, it
is not.

CONTROL=1 waits 15 s for the scrub.
"""

import glob
import json
import os
import time

from lib import Cluster, add, doc, finish, port

c = Cluster(port(8300), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1", start=False)
config = json.load(open(c.dir + "/cluster.json"))
config["settings"]["staging_epoch"] = "2s"
json.dump(config, open(c.dir + "/cluster.json", "w"))
c.start(*c.nodes)
c.healthy()
segments = c.data(c.names("index")[0]) + "/segments/"
tokens = [
    c.perms(*[add(f"doc:d{i}", "viewer", "user:ana") for i in range(400)])["token"],
    c.put(*[doc(f"d{i}", *[f"claim q{i * 100 + j}q" for j in range(100)]) for i in range(400)])["token"],
]


def wrong_answers():
    replies = [
        c.search("ana", " ".join(f"q{n}q" for n in range(first, first + 16)), *tokens, limit=16)
        for first in range(0, 40_000, 800)
    ]
    return sum(len(r.get("results", [])) < 16 and not r.get("partial") for r in replies)


for _ in range(3):  # the scrub may happen to come first
    for _ in range(600):
        if glob.glob(segments + "*.catalog"):
            break
        time.sleep(0.1)
    time.sleep(3)
    c.healthy()
    c.search("ana", "claim", *tokens, wait=True)
    assert wrong_answers() == 0
    path = max(glob.glob(segments + "*.postings"), key=os.path.getsize)
    with open(path, "r+b") as f:
        f.seek(os.path.getsize(path) * 4 // 5 & ~4095)
        f.write(bytes(512 << 10))
    if os.environ.get("CONTROL"):
        time.sleep(15)
    if (wrong := wrong_answers()) or os.environ.get("CONTROL"):
        break
finish(wrong, f"{wrong} of 50 searches just after the damage lack matches, without partial")
