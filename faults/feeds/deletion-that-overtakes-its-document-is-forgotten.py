"""Two batches of a feed are loaded in the wrong order: the deletion of a claim (source_version 3), and then the line
that renumbered it to that id (source_version 2). The deleted claim is served for good. With HOW=old-id, a second
feed deletes the claim under its old id after the move, and it stays served under the new one. Both exit with 0, and
warn.

Promise 9: "Moves may be loaded in any order", and "Whatever closes an ended id closes every id that its text went
to". reference/keeping-up.md states both cases; the contract has no such exception. Cause: ingest/importer/deleted.go
retractDeleted remembers no unknown id, and only withdraws an ended one. CONTROL=1 loads the batches in order, and
deletes the new id.
"""

import json
import os

from lib import Cluster, add, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.perms(add("doc:OLD-1", "viewer", "user:ana"), add("doc:CLM-1", "viewer", "user:ana"))


def load(**line):
    return c.cli(
        "import", "--source", "claims", "--allow-unknown", write("batch.jsonl", json.dumps(line) + "\n"), check=False
    ).returncode


text, how = (
    "A medical report that was filed here by mistake.",
    "" if os.environ.get("CONTROL") else os.environ.get("HOW", "overtakes"),
)
load(id="OLD-1", source_version=1, text=text)
assert c.sees("ana", "OLD-1")
jobs = [
    lambda: load(id="CLM-1", source_version=2, text=text, moved_from=["OLD-1"], moved_at="2026-01-08T02:00:00Z"),
    lambda: load(id="OLD-1" if how == "old-id" else "CLM-1", source_version=3, deleted=True),
]
codes = [job() for job in (jobs[::-1] if how == "overtakes" else jobs)]
is_served = c.sees("ana", "CLM-1")
finish(is_served and not any(codes), f"the deleted claim is served: {is_served}; exits {codes}")
