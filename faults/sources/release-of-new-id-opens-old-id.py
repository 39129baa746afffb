"""A feed renames a to b, with the same text. ana is walled off from b. A wall for ben on a reaches b, and is listed as
"keeps out user:ben". Releasing that lets ana, whom it doesn't name, read the document as a.

Promise: feeds.md#old-ids, I1. Cause: unlink (internal/store/versions/questions.go) deletes the link, and so the present
id, though a still has the very version that moved. CONTROL=1 answers with --keep.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, say, write

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CONTROL = os.environ.get("CONTROL")
SECRET = "Quill started the fire in the warehouse himself, as the police have found."


def feed(cluster, *lines):
    cluster.cli("import", write("feed.jsonl", "".join(json.dumps(line) + "\n" for line in lines)))


def moved(day, *origins):
    return {"moved_from": origins, "moved_at": f"2026-01-0{day}T02:00:00Z"}


c = Cluster(port(7400), *SMALL)
c.perms(*(add("folder:claims", "viewer", u) for u in ("user:ana", "user:ben")), add("doc:a", "parent", "folder:claims"))
feed(c, doc("a", SECRET))
feed(c, doc("b", SECRET, **moved(1, "a")))
c.perms(add("doc:b", "blocked", "user:ana"))
c.perms(add("doc:a", "blocked", "user:ben"))
assert not c.sees("ana", "a")
say(c.cli("review", check=False).text)
c.cli("review", "--keep" if CONTROL else "--release", "doc:b")
assert not c.sees("ana", "b")
finish(c.sees("ana", "a"), f"the walled user reads the old id: {c.sees('ana', 'a')}")
