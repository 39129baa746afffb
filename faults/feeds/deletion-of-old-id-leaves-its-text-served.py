"""A claim is renumbered, and a later batch deletes it under its old id. If the deletion has no `source_version`, or the
move edited or merged the text, the claim stays served under its new id. The import only warns, and exits with 0.

Promise 9: what closes an ended id closes every id that its text went to. Cause: importer/deleted.go, deletedSinceMoves,
takes such a deletion for the other half of the move. CONTROL=1 numbers each deletion, and moves each text unchanged.
"""

import json
import os

from lib import Cluster, Json, add, finish, port, say, write

CONTROL = os.environ.get("CONTROL")
c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def load(line: Json) -> str:
    return c.cli("import", "--source", "claims", write("batch.jsonl", json.dumps(line) + "\n")).text


served = []
for case in "unnumbered", "edited":
    old, new, text = "old-" + case, "new-" + case, f"This {case} medical report was filed here by mistake."
    c.perms(add("doc:" + old, "viewer", "user:ana"), add("doc:" + new, "viewer", "user:ana"))
    load({"id": old, "source_version": 1, "text": text})
    if case == "edited" and not CONTROL:
        text += " It has two pages."
    load({"id": new, "source_version": 2, "text": text, "moved_from": [old], "moved_at": "2026-01-08T02:00:00Z"})
    assert c.sees("ana", new)
    number = {} if case == "unnumbered" and not CONTROL else {"source_version": 3}
    say(load({"id": old, "deleted": True, **number}))
    if c.sees("ana", new):
        served.append(new)
finish(served, f"after the deletions ana is served {served}")
