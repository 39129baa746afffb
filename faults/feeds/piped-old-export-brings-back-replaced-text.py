"""Last night's export of documents is piped into `picket sync` again, after tonight's. It is taken for new, with exit
0: text that tonight's export replaced is served again, and a row that it deleted is back.

Promise 9: a file is stale if it "has the rows of one that was replaced within 30 days", and a stale file grants
nothing; the brief: no query returns superseded content. An export of permissions is recognised so. Cause: a sync of
documents judges staleness by date alone, and a pipe or a fresh copy is dated now (ingest/importer/lacking.go).
CONTROL=1 pipes tonight's export again.
"""

import json
import os
import subprocess
import time

from lib import PICKET, Cluster, add, finish, port

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
rest = [{"id": f"CLM-{i}", "text": f"Claim number {i} is open."} for i in range(3, 30)]
last_night = [
    {"id": "CLM-1", "text": "Flood damage is covered without limit."},
    {"id": "CLM-2", "text": "Filed here by mistake."},
    *rest,
]
tonight = [{"id": "CLM-1", "text": "Flood damage is excluded."}, *rest]


def sync(rows):
    time.sleep(1.1)
    return subprocess.run(
        [PICKET, "sync", "--dir", c.dir, "--source", "claims", "-"],
        input="".join(json.dumps(r) + "\n" for r in rows),
        capture_output=True,
        text=True,
        timeout=120,
    )


c.perms(*(add("doc:" + row["id"], "viewer", "user:ana") for row in last_night))
for rows in last_night, tonight:
    sync(rows).check_returncode()
assert "excluded" in str(c.get("ana", "CLM-1")) and not c.sees("ana", "CLM-2")
again = sync(tonight if os.environ.get("CONTROL") else last_night)
is_old, is_back = "without limit" in str(c.get("ana", "CLM-1")), c.sees("ana", "CLM-2")
finish(
    is_old or is_back,
    f"exit {again.returncode}; the replaced text is served: {is_old}; the deleted row is served: {is_back}",
)
