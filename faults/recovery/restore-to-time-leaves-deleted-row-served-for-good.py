"""A table is synced each night. A row is deleted from it, and that night's sync withdraws its document. The cluster is
then restored to a time before that sync, which brings the document back, as it should. But no later sync ever
withdraws it again: each exits with 0 and says that nothing is missing, and the deleted row's text is served for
good.

Promise: a document sync withdraws the documents of its source that it lacks (docs/reference/keeping-up.md), and a
restore lifts nothing (promise 9). Cause: internal/backup/restrictions_records.go. `carried` has the whole bucket
keys.Sources, so listRecords lists the source's LATER roster pages as "what it has loaded"; recordEntry can't merge a
page, and takes the later one whole. The document is then in service and on no roster. With CONTROL=1 the restore is
to the same time, but the old cluster never ran the second sync.
"""

import datetime
import json
import os
import time

from lib import ROOT, Cluster, add, finish, port, say, write

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
old, new = Cluster(port(23000), *SMALL), Cluster(port(23000) + 100, *SMALL, name="new")
url, key = f"file://{ROOT}/archive", f"{ROOT}/archive.key"


def export(name, ids):
    return write(
        name,
        "".join(
            json.dumps({"id": f"CLM-{i}", "text": f"Claim number {i}: water entered the cellar."}) + "\n" for i in ids
        ),
    )


old.perms(
    add("folder:claims", "viewer", "user:ana"), *[add(f"doc:CLM-{i}", "parent", "folder:claims") for i in range(5)]
)
old.cli("sync", "--source", "claims", export("monday.jsonl", range(5)))
old.cli("archive", "start", url, "--key-file", key)
time.sleep(3)
monday = datetime.datetime.now(datetime.UTC).isoformat().replace("+00:00", "Z")
time.sleep(2)
if not os.environ.get("CONTROL"):
    old.cli("sync", "--source", "claims", export("tuesday.jsonl", [0, 1, 3, 4]))
    assert not old.sees("ana", "CLM-2")
old.cli("archive", "hand-over")
say(new.cli("restore", url, "--key-file", key, "--to", monday).text)
new.cli("release", "--accept-gap")
new.healthy()
for night in ("wednesday", "thursday"):
    time.sleep(1.1)
    say(new.cli("sync", "--source", "claims", "--complete", export(night + ".jsonl", [0, 1, 3, 4])).text)
assert new.sees("ana", "CLM-1")
finish(
    new.sees("ana", "CLM-2"),
    "after two whole syncs that lack CLM-2 and exit with 0, it is served: " + str(new.get("ana", "CLM-2"))[:160],
)
