"""A feed has nightly syncs, and also calls `PutDocuments` with its source. By that call it renumbers one claim, and
puts back another that a sync had dropped. Both are then erased at the source. Every later sync exits with 0, and both
stay served.

Promise: a sync withdraws the documents of its source that it lacks (docs/documents.md). Cause: a sync compares its
export with the source's roster, and only the importer enrols an id (importer/lacking.go). CONTROL=1 sends both by
`picket import`.
"""

import json
import os

from lib import Cluster, Json, add, doc, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
table = [doc(f"CLM-{i}", f"Claim number {i} is open.") for i in range(10, 40)]


def load(command: str, rows: list[Json]) -> None:
    c.cli(command, "--source", "claims", write("rows.jsonl", "".join(json.dumps(row) + "\n" for row in rows)))


def sync(*rows: Json) -> None:
    table.append(doc(f"NEW-{len(table)}", "Hail broke a window."))
    load("sync", [*rows, *table])


ids = ["renumbered", "reopened"]
c.perms(*[add("doc:" + name, "viewer", "user:ana") for name in ["old", *ids]])
sync(doc("old", "Water entered the cellar."), doc("reopened", "The roof leaks."))
for _ in range(2):  # the second takes the dropped id off the roster
    sync(doc("old", "Water entered the cellar."))
assert not c.sees("ana", "reopened")
lines = [
    doc("renumbered", "Water entered the cellar.", moved_from=["old"], moved_at="2026-01-08T02:00:00Z"),
    doc("reopened", "The roof leaks again."),
]
if os.environ.get("CONTROL"):
    load("import", lines)
else:
    c.call("DocumentService/PutDocuments", {"documents": lines, "load": {"source": "claims"}})
assert all(c.sees("ana", name) for name in ids)
for _ in range(3):
    sync()
served = [name for name in ids if c.sees("ana", name)]
finish(served, f"after three exports that lack them, ana is served {served}")
