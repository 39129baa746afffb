"""A sync of the source `claims` withdraws a deleted row. `audit changes` says that it was made by the source `folders`,
because "its file is gone", in a cluster that has never imported a folder or a file. So an auditor can't learn which
feed took a claim out.

reference/audit.md: "`made by` is the feed that made a change, or `hand`". Cause: every WithdrawFilesRequest is put
down to keys.FolderSource (gateway/audit/describe.go), and since 0.4.0 syncs of documents send those too. CONTROL=1
deletes by a `deleted` line.
"""

import csv
import json
import os

from lib import Cluster, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def load(how, *rows):
    c.cli(how, "--source", "claims", write("claims.jsonl", "".join(json.dumps(r) + "\n" for r in rows)))


load("sync", {"id": "CLM-1", "text": "Hail."}, {"id": "CLM-2", "text": "Theft."})
load("import", {"id": "CLM-1", "deleted": True}) if os.environ.get("CONTROL") else load(
    "sync", {"id": "CLM-2", "text": "Theft."}
)
last = list(csv.DictReader(c.cli("audit", "changes", "--csv", "doc:CLM-1").stdout.splitlines()))[-1]
finish(last["made by"] != "claims", f"{last['action']} ({last['detail']}), made by {last['made by']!r}")
