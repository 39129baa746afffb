"""After the backup a feed splits b from a, and then merges the rest into b, which is walled. After a late catch-up the
feed repeats the nights in order. The split serves the rest to the walled user, until the merge is repeated too.

Promise: I1, feeds.md#old-ids. CONTROL=1 merges the rest into c, and walls that.
"""

import json
import os

from lib import ROOT, Cluster, Json, add, doc, finish, port, write

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CONTROL = bool(os.environ.get("CONTROL"))
FIRST, SECOND = "2026-01-01T02:00:00Z", "2026-01-02T02:00:00Z"
CLAIM = "The reserve for the Quill claim is nine hundred pounds."
MENU = "The canteen serves soup on Mondays and fish on Fridays."
NOTE = "The surveyor will visit the warehouse early next week."


def load(cluster: Cluster, *lines: Json) -> None:
    cluster.cli("import", write("feed.jsonl", "".join(json.dumps(line) + "\n" for line in lines)))


old = Cluster(port(7400), *SMALL, name="old")
old.perms(add("folder:f", "viewer", "user:ben"), *(add("doc:" + name, "parent", "folder:f") for name in "abc"))
load(old, doc("a", NOTE, CLAIM))
old.cli("backup", ROOT + "/backup")
split = [doc("b", NOTE, moved_from=["a"], moved_at=FIRST), doc("a", CLAIM, moved_from=["a"], moved_at=FIRST)]
load(old, *split)
taker = "c" if CONTROL else "b"
load(old, doc(taker, NOTE, CLAIM, moved_from=["b", "a"], moved_at=SECOND))
old.perms(add("doc:" + taker, "blocked", "user:ben"))
assert not old.sees("ben", "a")
old.stop(*old.nodes)
new = Cluster(port(7400) + 50, *SMALL, name="new")
new.cli("restore", ROOT + "/backup")
new.cli("release", "--accept-gap")
new.cli("catch-up", old.dir + "/data", "--allow-unrecovered")
load(new, *split)
leaks = CLAIM in str(new.get("ben", "a"))
finish(leaks, f"the walled user reads it: {leaks}")
