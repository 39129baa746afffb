"""A wall on a feed's new id misses the old one, if the import of the move also had a line for that.

Promise 9. Cause: noteOldID in store/permissions takes it for the rest of a split. CONTROL=1 leaves that line out.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CONTROL = os.environ.get("CONTROL")
SECRET = "Quill started the fire in the warehouse himself, as the police have found."
OWN, OTHER, AT = "Water entered the cellar of the bakery.", "The roof was inspected in May.", "2026-01-08T02:00:00Z"


def feed(*lines):
    c.cli("import", write("feed.jsonl", "".join(json.dumps(line) + "\n" for line in lines)))


feed(doc("a", SECRET))
c.perms(add("doc:a", "parent", "folder:claims"), add("folder:claims", "viewer", "user:ana"))
feed(doc("b", SECRET, moved_from=["a"], moved_at=AT), *([] if CONTROL else [doc("a", SECRET)]))
c.perms(add("doc:b", "blocked", "user:ana"))
finish(c.sees("ana", "a"), "the walled user reads the document under its old id")
