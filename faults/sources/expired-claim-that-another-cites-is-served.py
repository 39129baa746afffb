"""A feed repeats an old shift's moved_from, and each id keeps its clerk. An expired claim moves one place with a new
reserve, and is served. A live claim cites its number, except with CONTROL=1.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, write

c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CONTROL = bool(os.environ.get("CONTROL"))
CLERKS = ["Sato", "Petrov", "Quill", "Hollis", "Marsh", "Okafor", "Lind", "Baum", "Ruiz", "Chen", "Novak", "Diaz"]


def load(claims, day):
    docs = []
    for i, claim in enumerate(claims):
        text = f"Claim C{4000 + claim} has a reserve of {10000 + 313 * claim + 17 * day} euros"
        text += f". This place is handled by clerk {CLERKS[i]}."
        text += " See also C4005." if claim == 6 and not CONTROL else ""
        docs.append(doc(f"r{i}", text, moved_from=[f"r{i - 1}"] if day and i else []))
    c.cli("import", "--source", "feed", write("feed.jsonl", "".join(json.dumps(d) + "\n" for d in docs)))


c.perms(add("folder:open", "viewer", "user:ana"), *[add(f"doc:r{i}", "parent", "folder:open") for i in range(12)])
claims = [7, 2, 9, 0, 5, 11, 3, 8, 1, 10, 6, 4]
load(claims[1:], 0)
load(claims, 1)
c.cli("expire", "r4", "--at", "2020-01-01T00:00:00Z")
assert not c.sees("ana", "r4")
claims[4], claims[5] = 504, claims[4]
load(claims, 2)
served = "C4005" in json.dumps(c.get("ana", "r5"))
finish(served, f"ana reads the expired claim at r5: {served}")
