"""After a late catch-up a feed repeats the lost nights in order. Id a has had three documents, and the second is
walled. The first and the third end up behind that wall too, until a review releases them. The old cluster serves
both.

Promise: O9, M1. CONTROL=1 leaves out the edit of the second document.
"""

import json
import os

from lib import ROOT, Cluster, Json, add, doc, finish, port, say, write

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CONTROL = bool(os.environ.get("CONTROL"))
FIRST, SECOND = "2026-01-01T02:00:00Z", "2026-01-02T02:00:00Z"
CLAIM = "The reserve for the Quill claim is nine hundred pounds."
MENU = "The canteen serves soup on Mondays and fish on Fridays."
NOTE = "The surveyor will visit the warehouse early next week."
ROTA = "The night shift starts an hour later during December."
EDIT = "The adjuster has asked for two more photographs of it."


def load(cluster: Cluster, *lines: Json) -> None:
    cluster.cli("import", write("feed.jsonl", "".join(json.dumps(line) + "\n" for line in lines)))


old = Cluster(port(7400), *SMALL, name="old")
old.perms(add("folder:f", "viewer", "user:ben"), *(add("doc:" + name, "parent", "folder:f") for name in "abc"))
load(old, doc("a", MENU))
old.cli("backup", ROOT + "/backup")
nights = [
    [doc("b", MENU, moved_from=["a"], moved_at=FIRST), doc("a", CLAIM, NOTE, moved_at=FIRST)],
    *([] if CONTROL else [[doc("a", CLAIM, EDIT, moved_at=FIRST)]]),
    [doc("c", CLAIM, NOTE if CONTROL else EDIT, moved_from=["a"], moved_at=SECOND), doc("a", ROTA, moved_at=SECOND)],
]
for night in nights:
    load(old, *night)
old.perms(add("doc:c", "blocked", "user:ben"))
assert old.sees("ben", "a") and old.sees("ben", "b")
old.stop(*old.nodes)
new = Cluster(port(7400) + 50, *SMALL, name="new")
new.cli("restore", ROOT + "/backup")
new.cli("release", "--accept-gap")
new.cli("catch-up", old.dir + "/data", "--allow-unrecovered")
for night in nights:
    load(new, *night)
assert not new.sees("ben", "c")
say(new.cli("review").text)
hidden = [name for name in "ab" if not new.sees("ben", name)]
finish(hidden, f"hidden by another document's wall: {hidden}")
