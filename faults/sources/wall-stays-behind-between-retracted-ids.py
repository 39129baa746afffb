"""A feed repeats an old shift's moved_from, and three neighbours are retracted. Two more shifts take a walled record to
the second of those ids, which are then reinstated. CONTROL=1 retracts nothing.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, write

c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
NAMES = [
    "Sato",
    "Petrov",
    "Quill",
    "Hollis",
    "Marsh",
    "Okafor",
    "Lind",
    "Baum",
    "Ruiz",
    "Chen",
    "Novak",
    "Diaz",
    "Weber",
    "Khan",
]


def load(first, day, *flags):
    docs = []
    for i, name in enumerate(NAMES[first:]):
        text = f"The claim of {name} has a reserve of {1000 + 313 * NAMES.index(name) + day} euros."
        text += f" {name} reported a burst pipe in the cellar of the house."
        docs.append(doc(f"r{i}", text, moved_from=[f"r{i - 1}"] if day and i else []))
    c.cli("import", "--source", "feed", *flags, write("feed.jsonl", "".join(json.dumps(d) + "\n" for d in docs)))


c.perms(
    add("folder:open", "viewer", "user:ana"), *[add(f"doc:r{i}", "parent", "folder:open") for i in range(len(NAMES))]
)
load(3, 0)
load(2, 1)
c.perms(add("doc:r3", "blocked", "user:ana"))
if not os.environ.get("CONTROL"):
    for i in (4, 5, 6):
        c.retract(f"r{i}")
for day, first in enumerate((2, 2, 1, 0), 2):
    load(first, day)
load(0, 6, "--reinstate")
served = "Okafor" in json.dumps(c.get("ana", "r5"))
finish(served, f"ana reads the walled claim at r5: {served}")
