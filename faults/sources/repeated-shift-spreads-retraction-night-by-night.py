"""A feed shifted its ids once, and goes on naming the same moved_from. Three records are retracted. Each night only
the figures change, and no record moves. One more neighbour is retracted. CONTROL=1 names moved_from only once.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, say, write

c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
NAMES = ["Sato", "Petrov", "Quill", "Hollis", "Marsh", "Okafor", "Lind", "Baum", "Ruiz", "Chen", "Novak", "Diaz"]
NAMES += ["Weber", "Khan", "Rossi", "Dubois", "Silva", "Berg", "Kaya", "Walsh", "Mori", "Adler"]
CLOSED = (3, 10, 16)


def load(names, day, shifted):
    docs = []
    for i, name in enumerate(names):
        n = NAMES.index(name)
        text = f"The claim of {name} for water damage has been open for {day + 7 * n + 3} days."
        text += f" Its reserve now stands at {1000 + 313 * n + 10 * day} euros."
        text += f" {name} reported a burst pipe in the cellar of the house."
        docs.append(doc(f"r{i}", text, moved_from=[f"r{i - 1}"] if shifted and i else []))
    c.cli("import", "--source", "feed", write("feed.jsonl", "".join(json.dumps(d) + "\n" for d in docs)))


def hidden(user):
    return [i for i in range(len(NAMES)) if i not in CLOSED and not c.sees(user, f"r{i}")]


c.perms(add("folder:open", "viewer", "user:ana"), add("folder:open", "viewer", "user:bob"))
c.perms(*[add(f"doc:r{i}", "parent", "folder:open") for i in range(len(NAMES))])
load(NAMES[1:], 0, False)
load(NAMES, 0, True)
repeats = not os.environ.get("CONTROL")
load(NAMES, 1, repeats)
for i in CLOSED:
    c.cli("retract", f"r{i}")
say("at once:", hidden("ana"))
for day in range(2, 9):
    load(NAMES, day, repeats)
    say(f"night {day}: hidden from ana {hidden('ana')}, from bob {hidden('bob')}")
finish(bool(hidden("ana")), f"{len(hidden('ana'))} of 19 innocent records are hidden after a week")
