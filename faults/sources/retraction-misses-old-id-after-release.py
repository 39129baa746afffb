"""A feed renames a to b, unedited. A wall on a reaches b, and is released there, after which a is still judged by b.
But a retraction of b leaves the same text served as a, and says nothing.

Promise: B1, feeds.md#old-ids. Cause: only locator.movesSince (store/versions/present_ids.go) reads the released move,
and retractions follow links. HOW=expiry ends b instead. CONTROL=1 answers with --keep.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, say, write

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
feed(doc("b", SECRET, **moved(1, "a")))
c.perms(add("doc:a", "blocked", "user:ben"))
c.cli("review", "--keep" if CONTROL else "--release", "doc:b")
if HOW:
    feed(doc("b", SECRET, expires_at="2026-02-01T00:00:00Z", **moved(1, "a")))
else:
    say(c.cli("retract", "b").text)
assert not c.sees("ana", "b")
finish(SECRET in str(c.get("ana", "a")), "the withdrawn text is served under its old id")
