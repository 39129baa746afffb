"""After the backup a feed moves a to b and gives a to a newcomer, which is then walled, or with HOW=retract
retracted. After a late catch-up the feed repeats that night. The innocent b is closed too, and picket review lists
nothing.

Promise: O9, R1. CONTROL=1 doesn't close the newcomer.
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
load(old, doc("a", MENU, NOTE))
old.cli("backup", ROOT + "/backup")
night = [doc("b", MENU, NOTE, moved_from=["a"], moved_at=FIRST), doc("a", CLAIM, moved_at=FIRST)]
load(old, *night)
if os.environ.get("HOW") == "retract":
    old.retract("a")
elif not CONTROL:
    old.perms(add("doc:a", "blocked", "user:ben"))
assert old.sees("ben", "b")
old.stop(*old.nodes)
new = Cluster(port(7400) + 50, *SMALL, name="new")
new.cli("restore", ROOT + "/backup")
new.cli("release", "--accept-gap")
new.cli("catch-up", old.dir + "/data", "--allow-unrecovered")
load(new, *night)
listed = new.cli("review").text
hidden = not new.sees("ben", "b")
finish(hidden and "doc:b" not in listed, f"b is hidden: {hidden}; review says: {listed}")
