"""A claims system sends its changes by day with `picket import`, and a full export by night with `picket sync`, every
line with a source_version. A claim is deleted, and the night's sync withdraws it. Then yesterday's import job is run
again, with the same file and its old date. The deleted claim is served again, with exit 0 and no warning, until the
next full sync.

Promise 9: "Loading a file that is stale ... [or] repeating a command ... grant nothing"; a file is stale "if it is
dated before one that its source has loaded". The same file given to `sync` is refused as stale. Cause: only a sync
asks staleExport, and a put with Load.Stale still revives a withdrawn document of the same source_version
(ingest/importer/lacking.go staleExport, withdrawalOf). CONTROL=1 doesn't repeat the import.
"""

import json
import os
import time

from lib import Cluster, add, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def export(name, rows, hours_ago):
    path = write(name, "".join(json.dumps(row) + "\n" for row in rows))
    os.utime(path, (time.time() - 3600 * hours_ago,) * 2)
    return path


rest = [{"id": f"CLM-{i}", "source_version": i, "text": f"Claim number {i} is open."} for i in range(1, 30)]
wrong = {"id": "CLM-30", "source_version": 30, "text": "A medical report that was filed here by mistake."}
c.perms(*(add("doc:" + row["id"], "viewer", "user:ana") for row in [*rest, wrong]))
c.cli("sync", "--source", "claims", export("monday.jsonl", rest, 26))
changes = export("changes.jsonl", [wrong], 12)
c.cli("import", "--source", "claims", changes)
assert c.sees("ana", "CLM-30")
c.cli(
    "sync",
    "--source",
    "claims",
    export("tuesday.jsonl", rest + [{"id": "CLM-31", "source_version": 32, "text": "Hail."}], 2),
)
assert not c.sees("ana", "CLM-30")
told = "not repeated"
if not os.environ.get("CONTROL"):
    again = c.cli("import", "--source", "claims", changes, check=False)
    told = f"exit {again.returncode}, {again.text.splitlines()[0]!r}"
is_back = c.sees("ana", "CLM-30")
finish(is_back, f"the deleted claim is served: {is_back} ({told})")
