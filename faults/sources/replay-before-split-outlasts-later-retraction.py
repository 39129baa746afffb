"""A feed splits b off a, and then its night from before the split is loaded again. That is the very version that was
split, but it replaces the rest. When b is retracted, a goes on serving b's text, and nothing is listed.

Promise: B3, M4; docs/feeds.md (a line that "brings back text of another part" gets that one's restrictions).
Cause: loading/replays.go checkReplay takes only what closes the part at that time.
CONTROL=1 retracts before the replay.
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


whole = doc("a", SOUP, RESERVE)
load(whole)
load(doc("a", SOUP, **on(2, "a")), doc("b", RESERVE, **on(2, "a")))
if CONTROL:
    c.cli("retract", "b")
load(whole)
if not CONTROL:
    c.cli("retract", "b")
finish(RESERVE in str(c.get("ben", "a")), "a serves the text of the retracted b")
