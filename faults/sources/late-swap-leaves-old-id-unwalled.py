"""A feed renames a to c, swaps b and c one night, and swaps them back the next. The first swap is loaded late. The old
id a then serves its text to a user who is walled off from c.

Promise: B3, M4; docs/feeds.md ("Nobody reads an old id who may not read the document under its present one").
Cause: store/versions/present_ids.go doesn't find the way back to c. CONTROL=1 loads the nights in order.
"""

import json
import os

from lib import Cluster, Json, add, doc, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.perms(add("folder:f", "viewer", "user:ben"), *(add("doc:" + name, "parent", "folder:f") for name in "abcde"))
CONTROL = os.environ.get("CONTROL")
SOUP = "The canteen serves soup on Mondays and fish on Fridays."
RESERVE = "The reserve for the cellar claim is nine hundred pounds."


def load(*lines: Json) -> None:
    c.cli("import", write("feed.jsonl", "".join(json.dumps(line) + "\n" for line in lines)))


def on(day: int, *old_ids: str) -> Json:
    return {"moved_from": list(old_ids), "moved_at": f"2026-01-0{day}T02:00:00Z"}


load(doc("a", RESERVE), doc("b", SOUP))
load(doc("c", RESERVE, **on(1, "a")))
swap = [doc("b", RESERVE, **on(2, "c")), doc("c", SOUP, **on(2, "b"))]
back = [doc("c", RESERVE, **on(3, "b")), doc("b", SOUP, **on(3, "c"))]
for night in (swap, back) if CONTROL else (back, swap):
    load(*night)
c.perms(add("doc:c", "blocked", "user:ben"))
finish(RESERVE in str(c.get("ben", "a")), "a serves the text of the walled c")
