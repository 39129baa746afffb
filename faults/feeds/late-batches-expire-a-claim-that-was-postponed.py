"""A feed gives a claim an expiry, and postpones it to 2200 in its next batch. Both batches are loaded late, after a full export
that lacks the claim, and the later of them first. The claim then returns in today's batch and today's export, each of which says
2200 again. It stays hidden for good by the first date, and every load exits with 0. With HOW=ordered the late batches come in
their own order, and today's lines name no expiry: it stays hidden too. In the order of their dates the same files serve it.

Promise: reference/keeping-up.md ("Batches and exports may come in any order"; a line "changes nothing if its source has said
otherwise since"). It came with the mend of a late line's lost expiry, which was a leak. Cause: keepLateExpiry
(store/versions/feed_gate.go) keeps the expiry without its line's date. The next late line meets it in inheritExpiry, where an
older file shortens it, which sets ExpiryShortened and so bars every later postponement, and a newer one may not postpone it.
CONTROL=1 loads the files by their dates.
"""

import json
import os
import time

from lib import Cluster, Json, add, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.perms(add("doc:claim", "viewer", "user:ana"))
codes: list[int] = []


def load(command: str, days_ago: int, line: Json) -> None:
    path = write(f"day{days_ago}.jsonl", json.dumps({"id": "claim", **line}) + "\n")
    os.utime(path, (time.time() - 86400 * days_ago,) * 2)
    codes.append(c.cli(command, "--source", "claims", path, check=False).returncode)


IS_ORDERED = os.environ.get("HOW") == "ordered"
today = {"text": "a new quote"} if IS_ORDERED else {"text": "a new quote", "expires_at": "2200-01-01"}
early: list[tuple[str, int, Json]] = [
    ("import", 10, {"text": "a quote", "expires_at": "2020-01-01"}),
    ("import", 9, {"text": "a quote", "expires_at": "2200-01-01"}),
    ("sync", 8, {"id": "other", "text": "hail"}),
]
for i in (0, 1, 2) if os.environ.get("CONTROL") else (2, 0, 1) if IS_ORDERED else (2, 1, 0):
    load(*early[i])
load("import", 2, today)
load("sync", 1, today)
finish(not c.sees("ana", "claim"), f"the claim is served: {c.sees('ana', 'claim')}; exits {codes}")
