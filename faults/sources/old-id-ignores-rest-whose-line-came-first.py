"""A feed renames a to b. One night b loses its annex, and the next night c has that, and names b.
A user who is then walled off from b's folder reads b's text as a.

Promise: feeds.md#old-ids, B1. Cause: mayBeRest (store/versions/present_ids.go) knows no line from before the move.
CONTROL=1 has both lines in one import.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CONTROL = os.environ.get("CONTROL")
SECRET = "Quill started the fire in the warehouse himself, as the police have found."


def feed(*lines):
    c.cli("import", write("feed.jsonl", "".join(json.dumps(line) + "\n" for line in lines)))


def moved(day, *origins):
    return {"moved_from": origins, "moved_at": f"2026-01-0{day}T02:00:00Z"}


for name in "abc":
    folder = "folder:" + name
    c.perms(add("doc:" + name, "parent", folder), add(folder, "viewer", "user:ana"), add(folder, "viewer", "user:ben"))
ANNEX = "The invoice for the roof comes to nine hundred."
feed(doc("a", SECRET, ANNEX))
feed(doc("b", SECRET, ANNEX, **moved(1, "a")))
lines = [doc("b", SECRET), doc("c", ANNEX, **moved(2, "b"))]
for night in [lines] if CONTROL else [lines[:1], lines[1:]]:
    feed(*night)
c.perms(add("folder:b", "blocked", "user:ana"))
assert not c.sees("ana", "b")
finish(SECRET in str(c.get("ana", "a")), "the walled user reads the text under its first id")
