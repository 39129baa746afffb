"""D9: damaged postings are made again while the node runs, and searches go to another replica. A search that reads
garbage in them before the scrub's next pass ends the node's process. CONTROL=1 waits 15 s for the scrub. BYTES is the
size of the damage.
"""

import glob
import json
import os
import random
import time

from lib import Cluster, add, doc, finish, port, say

c = Cluster(port(8300), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1", start=False)
config = json.load(open(c.dir + "/cluster.json"))
config["settings"]["staging_epoch"] = "2s"
json.dump(config, open(c.dir + "/cluster.json", "w"))
c.start(*c.nodes)
c.healthy()
node = c.names("index")[0]
segments = c.data(node) + "/segments/"
tokens = [
    c.perms(*[add(f"doc:d{i}", "viewer", "user:ana") for i in range(400)])["token"],
    c.put(*[doc(f"d{i}", *[f"claim q{i * 100 + j}q" for j in range(100)]) for i in range(400)])["token"],
]
for _ in range(600):
    if glob.glob(segments + "*.catalog"):
        break
    time.sleep(0.1)
for attempt, tenths in enumerate((8, 6, 9, 4)):  # the scrub may happen to come first
    time.sleep(3)
    c.healthy()
    c.search("ana", "claim", *tokens, wait=True)
    path = max(glob.glob(segments + "*.postings"), key=os.path.getsize)
    with open(path, "r+b") as f:
        f.seek(os.path.getsize(path) * tenths // 10 & ~4095)
        f.write(random.Random(attempt).randbytes(int(os.environ.get("BYTES", 65536))))
    if os.environ.get("CONTROL"):
        time.sleep(15)
    for first in range(0, 40_000, 160):
        c.search("ana", " ".join(f"q{n}q" for n in range(first, first + 16)), check=False)
        if c.procs[node].poll() is not None:
            log = open(f"{c.dir}/{node}.log").read()
            log = log[max(log.find("panic"), log.find("fatal"), 0) :]
            say(log[:1800])
            finish(True, f"{node} exited with {c.procs[node].returncode}: {log.splitlines()[0][:150]}")
    if os.environ.get("CONTROL"):
        break
finish(False, "the node runs")
