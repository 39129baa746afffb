"""A change feed numbers every change, and renumbers a claim by two: the new row with moved_from (2), then the old row's
deletion (3). A batch ends between them. The live claim is retracted with exit 0, and its later versions are held
back until somebody passes --reinstate.

Release 0.4.0 serves the claim. Its lines are also those of a deletion that overtakes a move, which must close it.
Cause: importer/deleted.go, deletedSinceMoves. CONTROL=1 has both lines in one batch.
"""

import json
import os

from lib import Cluster, add, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def batch(*lines):
    return c.cli("import", "--source", "cdc", write("b.jsonl", "".join(json.dumps(line) + "\n" for line in lines)))


c.perms(add("doc:new", "viewer", "user:ana"))
batch({"id": "old", "source_version": 1, "text": "The roof leaks."})
pair = [
    {
        "id": "new",
        "source_version": 2,
        "text": "The roof leaks.",
        "moved_from": ["old"],
        "moved_at": "2026-01-08T02:00:00Z",
    },
    {"id": "old", "source_version": 3, "deleted": True},
]
for lines in [pair] if os.environ.get("CONTROL") else [pair[:1], pair[1:]]:
    batch(*lines)
said = batch({"id": "new", "source_version": 4, "text": "The roof leaks. It is mended."}).text
finish(not c.sees("ana", "new"), repr(said))
