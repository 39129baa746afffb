"""Records of 1,200 words differ only in numbers, and each place names its clerk. The ids shift a second time, on a
night with new figures. Some walls stay behind. CONTROL=1 keeps the figures.
"""

import json
import os
import random

from lib import Cluster, add, doc, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
r = random.Random(1)
WORDS = ["N" + "".join(r.choices("abcdefghijklmnop", k=6)) for _ in range(1240)]
FORM = " ".join(" ".join(WORDS[i : i + 12]) + "." for i in range(40, 1240, 12))
WALLED = range(3, 36, 4)


def load(newest):
    docs = []
    for i, n in enumerate(range(newest, 40)):
        claim = f"Claim C{4000 + 7 * n} has a reserve of {711 * n + (0 if CONTROL else newest)} euros."
        clerk = f"This place in the queue is handled by clerk {WORDS[i]}."
        docs.append(doc(f"r{i}", claim, clerk, FORM, moved_from=[f"r{i - 1}"] if newest < 2 and i else []))
    say(c.cli("import", "--source", "feed", write("feed.jsonl", "".join(json.dumps(d) + "\n" for d in docs))).text)


c.perms(add("folder:open", "viewer", "user:ana"), *[add(f"doc:r{i}", "parent", "folder:open") for i in range(40)])
load(2)
load(1)
c.perms(*[add(f"doc:r{i}", "blocked", "user:ana") for i in WALLED])
load(0)
seen = [i + 1 for i in WALLED if c.sees("ana", f"r{i + 1}")]
finish(bool(seen), f"ana reads {len(seen)} of {len(WALLED)} walled claims at their next ids")
