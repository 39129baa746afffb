"""A feed renames a to b with an expiry, and the next night merges c into b and postpones that. The first night is
loaded late. b is then expired, and the feed's own later line doesn't revive it.

Promise: W7, M4; docs/feeds.md ("lines and imports may come in any order"). Cause: not traced. The late expiry also
reaches the old id c, which may hand it back. CONTROL=1 loads the nights in order.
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


load(doc("a", SOUP), doc("c", RESERVE))
rename = doc("b", SOUP, expires_at="2026-06-01T00:00:00Z", **on(2, "a"))
merge = doc("b", SOUP, RESERVE, expires_at="2099-01-01T00:00:00Z", **on(3, "b", "c"))
for line in (rename, merge) if CONTROL else (merge, rename):
    load(line)
load(merge)
finish(not c.sees("ben", "b"), "b stays expired")
