"""A feed merges c into a, gives c to a newcomer, and then merges b into that. The newcomer's night is loaded last.
A wall that is put on c afterwards hides a too, which has none of c's text.

Promise: no innocent file is hidden. CONTROL=1 loads the nights in order.
"""

import json
import os

from lib import Cluster, Json, add, doc, finish, port, say, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CLAIM = "The reserve for the Quill claim is nine hundred pounds."
MENU = "The canteen serves soup on Mondays and fish on Fridays."
NOTE = "The surveyor will visit the warehouse early next week."
ROTA = "The night shift starts an hour later during December."


def load(*lines: Json) -> None:
    c.cli("import", write("feed.jsonl", "".join(json.dumps(line) + "\n" for line in lines)))


c.perms(add("folder:f", "viewer", "user:ben"), *(add("doc:" + name, "parent", "folder:f") for name in "abc"))
load(doc("a", MENU), doc("b", NOTE), doc("c", ROTA))
nights = [
    doc("a", MENU, ROTA, moved_from=["a", "c"], moved_at="2026-01-02T02:00:00Z"),
    doc("c", CLAIM, moved_at="2026-01-03T02:00:00Z"),
    doc("c", CLAIM, NOTE, moved_from=["c", "b"], moved_at="2026-01-04T02:00:00Z"),
]
for n in (0, 1, 2) if os.environ.get("CONTROL") else (0, 2, 1):
    load(nights[n])
assert c.sees("ben", "a")
c.perms(add("doc:c", "blocked", "user:ben"))
say(c.cli("review").text)
finish(not c.sees("ben", "a"), "a is hidden by the newcomer's wall")
