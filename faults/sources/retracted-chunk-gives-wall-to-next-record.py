"""A feed repeats an old shift's moved_from and updates figures. One record has a wall, and its chunk
is retracted. The next record takes the wall, though nothing moves. CONTROL=1 retracts nothing.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, say, write

c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CONTROL = bool(os.environ.get("CONTROL"))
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


def load(names, day, shifted):
    docs = []
    for i, name in enumerate(names):
        n = NAMES.index(name)
        text = f"The claim of {name} for water damage has been open for {day + 7 * n + 3} days."
        text += f" Its reserve now stands at {1000 + 313 * n + 10 * day} euros."
        text += f" {name} reported a burst pipe in the cellar of the house."
        docs.append(doc(f"r{i}", text, moved_from=[f"r{i - 1}"] if shifted and i else []))
    c.cli("import", "--source", "feed", write("feed.jsonl", "".join(json.dumps(d) + "\n" for d in docs)))


def hidden():
    return [
        i for i in range(len(NAMES)) if i != 3 and NAMES[i] in str(c.get("bob", f"r{i}")) and not c.sees("ana", f"r{i}")
    ]


c.perms(
    add("folder:open", "viewer", "user:ana"), *[add(f"doc:r{i}", "parent", "folder:open") for i in range(len(NAMES))]
)
c.perms(add("folder:open", "viewer", "user:bob"))
load(NAMES[1:], 0, False)
load(NAMES, 0, True)
load(NAMES, 1, True)
c.perms(add("doc:r3", "blocked", "user:ana"))
if not CONTROL:
    c.cli("retract", "r3", "--chunks", "0", "--version", "3")
for day in range(2, 4):
    load(NAMES, day, True)
    say(f"night {day}: hidden from ana {hidden()}")
finish(bool(hidden()), f"{len(hidden())} innocent records that bob reads are hidden from ana")
