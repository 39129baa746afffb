"""A person reads a question, a second wall joins it, and their release without --seen lifts that one too.

Promise 9. Cause: the command doesn't know what was listed. CONTROL=1 gives --seen.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
TEXT = "Water entered the cellar of the bakery."
c.put(doc("a", TEXT))
c.cli("import", write("feed.jsonl", json.dumps(doc("b", TEXT, moved_from=["a"])) + "\n"))
c.perms(add("doc:b", "viewer", "user:ana"), add("doc:b", "viewer", "user:ben"))
c.perms(add("doc:a", "blocked", "user:ana"))
state = c.call("ReviewService/ListQuestions", {"name": "doc:b"})["state"]
c.perms(add("doc:a", "blocked", "user:ben"))
assert not c.sees("ben", "b")
c.cli("review", "--release", "doc:b", *(["--seen", state] if os.environ.get("CONTROL") else []), check=False)
finish(c.sees("ben", "b"), "the release has lifted a wall that its reviewer never saw")
