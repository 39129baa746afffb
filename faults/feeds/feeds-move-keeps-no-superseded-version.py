"""A cluster keeps every replaced version for 30 days. A feed splits a claim, and the rest keeps its id: version 2 of
that id replaces version 1. Version 1 is not kept, and is erased. Nor is it when a line renumbers a claim and edits
it (HOW=renumber). Nothing warns, and `picket status` passes.

docs/audit.md: --keep-superseded keeps "every replaced version of every document"; reference/audit.md: "every version
that a put replaces is kept". Cause: an import first records its moves without their text, which withdraws the old
id, and a withdrawal keeps nothing (ingest/importer/feed_moves.go endOldIDs). CONTROL=1 makes the same edit with no
move.
"""

import json
import os

from lib import Cluster, finish, port, write

c = Cluster(
    port(7400),
    "--shards",
    "1",
    "--replicas",
    "1",
    "--store-replicas",
    "1",
    "--gateways",
    "1",
    "--keep-superseded",
    "720h",
)


def load(*lines):
    c.cli("import", "--source", "claims", write("batch.jsonl", "".join(json.dumps(line) + "\n" for line in lines)))


move = {"moved_from": ["CLM-1"], "moved_at": "2026-01-08T02:00:00Z"}
load({"id": "CLM-1", "text": "The roof leaked. The cellar flooded. We admit liability."})
if os.environ.get("CONTROL"):
    load({"id": "CLM-1", "text": "The roof leaked."})
elif os.environ.get("HOW") == "renumber":
    load({"id": "CLM-2", "text": "The roof leaked.", **move})
else:
    load({"id": "CLM-1", "text": "The roof leaked.", **move}, {"id": "CLM-2", "text": "The cellar flooded.", **move})
kept = c.cli("audit", "kept", "CLM-1", "--version", "1", check=False).text
finish(
    "admit liability" not in kept,
    f"audit kept CLM-1 --version 1: {kept!r}; status exits with {c.cli('status', '--wait', '20s', check=False).returncode}",
)
