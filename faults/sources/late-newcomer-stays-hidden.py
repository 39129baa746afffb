"""A document moves from a to b and is retracted. A feed gives a to a newcomer, and merges c into that the next night.
If the newcomer's night is loaded late, its line is skipped as outdated, and nothing is served at a.

Promise: B9, M4; docs/feeds.md ("a moved_at may give it to another document", "in any order"). Cause: loading/load.go
decide skips a superseded line, though the stored merge was held back only because the reuse hadn't come.
CONTROL=1 loads the nights in order.
"""

import json
import os

from lib import Cluster, Json, add, doc, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.perms(add("folder:f", "viewer", "user:ben"), *(add("doc:" + name, "parent", "folder:f") for name in "abcde"))
CONTROL = os.environ.get("CONTROL")
SOUP = "The canteen serves soup on Mondays and fish on Fridays."
RESERVE = "The reserve for the cellar claim is nine hundred pounds."
CARGO = "Marine cargo is insured from one port to the next only."


def load(*lines: Json) -> None:
    c.cli("import", write("feed.jsonl", "".join(json.dumps(line) + "\n" for line in lines)))


def on(day: int, *old_ids: str) -> Json:
    return {"moved_from": list(old_ids), "moved_at": f"2026-01-0{day}T02:00:00Z"}


load(doc("a", RESERVE), doc("c", CARGO))
load(doc("b", RESERVE, **on(1, "a")))
c.cli("retract", "b")
lines = [doc("a", SOUP, **on(2)), doc("a", SOUP, CARGO, **on(3, "a", "c"))]
for line in lines if CONTROL else reversed(lines):
    load(line)
finish(SOUP not in str(c.get("ben", "a")), "the newcomer is not served")
