"""A feed's line repeats an old moved_at, and gains text that the walled newcomer at its old id lost a night earlier.

Promise 9. Cause: only the newcomer's stored version is compared. CONTROL=1 gives a new moved_at.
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


feed(doc("a", OWN))
c.perms(add("doc:a", "parent", "folder:claims"), add("folder:claims", "viewer", "user:ana"))
feed(doc("b", OWN, moved_from=["a"], moved_at=AT), doc("a", OTHER, SECRET, moved_at=AT))
c.perms(add("doc:a", "blocked", "user:ana"))
feed(doc("a", OTHER, moved_at=AT))
at = "2026-01-09T02:00:00Z" if CONTROL else AT
feed(doc("b", OWN, SECRET, moved_from=["a"], moved_at=at), doc("a", OTHER, moved_at=AT))
finish(SECRET in json.dumps(c.get("ana", "b")), "the walled user reads the newcomer's text")
