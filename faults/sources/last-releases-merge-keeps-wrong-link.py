"""0.3.0 linked a merge to the document that an id had before it was reused, and an upgrade keeps that link.

So a wall on the merged document misses that old id. Cause: receiveNamed (store/versions/links.go) as it was in 0.3.0.
CONTROL=1 has the new release throughout. PREVIOUS is 0.3.0.
"""

import json
import os

import lib
from lib import PICKET, Cluster, add, doc, finish, port, write

SECRET = "Quill started the fire in the warehouse himself, as the police have found."
OTHER = "The invoice for the roof comes to nine hundred pounds, and has been paid."


def feed(day, *lines):
    moved = {"moved_at": f"2026-01-0{day}T02:00:00Z"} if day else {}
    c.cli("import", write("feed.jsonl", "".join(json.dumps(line | moved) + "\n" for line in lines)))


if not os.environ.get("CONTROL"):
    lib.PICKET = os.environ["PREVIOUS"]
c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.perms(add("folder:claims", "viewer", "user:ben"), *(add("doc:" + i, "parent", "folder:claims") for i in "abc"))
feed(0, doc("a", OTHER))
feed(1, doc("b", OTHER, moved_from=["a"]), doc("a", SECRET))
feed(2, doc("c", SECRET, OTHER, moved_from=["a", "b"]))
c.stop(*c.nodes)
lib.PICKET = PICKET
c.start(*c.nodes)
c.healthy()
c.cli("upgrade", "finalize")
c.perms(add("doc:c", "blocked", "user:ben"))
finish(c.sees("ben", "a"), f"the walled user reads the old id: {c.sees('ben', 'a')}")
