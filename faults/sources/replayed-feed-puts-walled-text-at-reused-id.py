"""A feed renames a to b, and gives a to a newcomer. ana is walled off from b. The first file is imported again:
it replaces the newcomer, and ana reads b's text as a.

Promise: I1; feeds.md ("lines and imports may come in any order"). Cause: a line without moved_at is taken for the
newcomer's, though it is the very version that moved. HOW=retract retracts b instead. CONTROL=1 has no newcomer.
"""

import contextlib
import json
import os

from lib import Cluster, add, doc, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CONTROL, HOW = os.environ.get("CONTROL"), os.environ.get("HOW")
SECRET = "Quill started the fire in the warehouse himself, as the police have found."


def feed(*lines):
    c.cli("import", write("feed.jsonl", "".join(json.dumps(line) + "\n" for line in lines)))


def moved(day, *origins):
    return {"moved_from": origins, "moved_at": f"2026-01-0{day}T02:00:00Z"}


for name in "abc":
    folder = "folder:" + name
    c.perms(add("doc:" + name, "parent", folder), add(folder, "viewer", "user:ana"), add(folder, "viewer", "user:ben"))
feed(doc("a", SECRET))
newcomer = doc("a", "The roof was inspected in May.", moved_at="2026-01-02T02:00:00Z")
feed(doc("b", SECRET, **moved(1, "a")), *([] if CONTROL else [newcomer]))
c.retract("b") if HOW else c.perms(add("doc:b", "blocked", "user:ana"))
with contextlib.suppress(RuntimeError):
    feed(doc("a", SECRET))
finish(SECRET in str(c.get("ana", "a")), "the closed text is served under its old id")
