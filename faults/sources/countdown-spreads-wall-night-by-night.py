"""A feed repeats an old shift's moved_from. Its policies began on successive days, and count their days down. No record
moves, but a wall takes one more every night. CONTROL=1 has policies that began a month apart.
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
        text = f"The policy of {name} covers the house and the garden."
        text += f" It has {1200 + n * (30 if CONTROL else 1) - day} days left to run."
        docs.append(doc(f"r{i}", text, moved_from=[f"r{i - 1}"] if shifted and i else []))
    c.cli("import", "--source", "feed", write("feed.jsonl", "".join(json.dumps(d) + "\n" for d in docs)))


def hidden():
    return [i for i in range(len(NAMES)) if i != 3 and not c.sees("ana", f"r{i}")]


c.perms(
    add("folder:open", "viewer", "user:ana"), *[add(f"doc:r{i}", "parent", "folder:open") for i in range(len(NAMES))]
)
load(NAMES[1:], 0, False)
load(NAMES, 0, True)
load(NAMES, 1, True)
c.perms(add("doc:r3", "blocked", "user:ana"))
for day in range(2, 9):
    load(NAMES, day, True)
    say(f"night {day}: hidden from ana {hidden()}")
finish(bool(hidden()), f"{len(hidden())} of 13 innocent records are hidden from ana")
