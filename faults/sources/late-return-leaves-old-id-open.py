"""A feed renames a to b, back to a, and then to c. The second night is loaded last. A user who is walled off from
c's folder reads the document as b.

Promise M4 and feeds.md#old-ids: "lines and imports may come in any order".
CONTROL=1 loads the nights in order.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, write

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CONTROL = os.environ.get("CONTROL")
SECRET = "Quill started the fire in the warehouse himself, as the police have found."


def feed(cluster, *lines):
    cluster.cli("import", write("feed.jsonl", "".join(json.dumps(line) + "\n" for line in lines)))


def moved(day, *origins):
    return {"moved_from": origins, "moved_at": f"2026-01-0{day}T02:00:00Z"}


c = Cluster(port(7400), *SMALL)
for d in "abc":
    c.perms(add("doc:" + d, "parent", "folder:" + d), add("folder:" + d, "viewer", "user:ana"))
feed(c, doc("a", SECRET))
nights = {1: ("b", "a"), 2: ("a", "b"), 3: ("c", "a")}
for day in (1, 2, 3) if CONTROL else (1, 3, 2):
    feed(c, doc(nights[day][0], SECRET, **moved(day, nights[day][1])))
c.perms(add("folder:c", "blocked", "user:ana"))
served = [d for d in "abc" if SECRET in str(c.get("ana", d))]
finish(served, f"the text is served under {served}")
