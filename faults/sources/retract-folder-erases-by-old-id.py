"""A feed renames a claim from folder a into folder b. `retract --folder a` finds its old id, and so erases the claim.

Promise: B9, keeping-up.md#deleting. Cause: withoutFormerIDs (cmd/picket/retract_selection.go) passes over only old ids
that are withdrawn. CONTROL=1 has the feed delete the old id.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, say, write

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
feed(doc("a", SECRET, metadata={"status": "closed"}), doc("c", "It is paid.", metadata={"status": "closed"}))
feed(doc("b", SECRET, metadata={"status": "closed"}, **moved(1, "a")))
if CONTROL:
    feed({"id": "a", "deleted": True})
feed(doc("b", "New evidence has come.", metadata={"status": "open"}))
run = c.cli("retract", "--folder", "a", check=False)
say(run.text)
finish(not c.sees("ana", "b"), f"exit {run.returncode}; the open claim is retracted")
