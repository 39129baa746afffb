"""A feed's document gets a new id and folder. A later wall on that folder leaves it readable under the old id.

Promise 9. Cause: closeOldIDs judges the folder only when the parent changes. CONTROL=1 has the wall there first.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CONTROL = os.environ.get("CONTROL")
SECRET = "Quill started the fire in the warehouse himself, as the police have found."
OTHER, AT = "Water entered the cellar of the bakery.", "2026-01-08T02:00:00Z"


def feed(*lines, rows=""):
    tables = [write("rows.csv", "object,relation,subject\n" + rows.replace(" ", "\n") + "\n")] if rows else []
    c.cli("import", write("feed.jsonl", "".join(json.dumps(line) + "\n" for line in lines)), *tables)


feed(doc("a", SECRET, OTHER), rows="doc:a,parent,folder:claims folder:claims,viewer,user:ana")


def wall():
    return c.perms(add("folder:fraud", "blocked", "user:ana"))


feed(doc("z", "Another claim."), rows="doc:z,parent,folder:fraud folder:fraud,viewer,user:ana")


def move():
    return feed(doc("b", SECRET, OTHER, moved_from=["a"], moved_at=AT), rows="doc:b,parent,folder:fraud")


for step in (wall, move) if CONTROL else (move, wall):
    step()
assert not c.sees("ana", "b")
finish(c.sees("ana", "a"), "the walled user reads the document under its old id")
