"""A table is synced each night. Monday's state is backed up. On Tuesday a row is edited, and on Wednesday it is
deleted, and withdrawn. The site is lost. The operator restores the backup, syncs the latest export that has
survived, Tuesday's, and then catches up from all the old disks and applies the whole list. `release` finds no gap.
The deleted row is served, and no later sync ever withdraws it: each exits with 0 and says that nothing is missing.

Promise: the list withdraws the text of what was deleted since (docs/reference/backup.md), and a sync withdraws the
documents of its source that it lacks (docs/reference/keeping-up.md). Cause:
internal/backup/restrictions_documents.go, mustWithdraw takes any put here for the later one, even of the very text
that the old cluster went on to withdraw; restrictions_records.go, recordEntry then replaces our roster page with the
old cluster's, which lacks the id. With CONTROL=1 the catch-up comes before any sync.
"""

import json
import os
import time

from lib import ROOT, Cluster, add, finish, port, say, write

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
old, new = Cluster(port(23000), *SMALL), Cluster(port(23000) + 100, *SMALL, name="new")


def export(name, ids, edit=""):
    time.sleep(1.1)
    rows = [
        {"id": f"CLM-{i}", "text": f"Claim number {i}: water entered the cellar." + (edit if i == 2 else "")}
        for i in ids
    ]
    return write(name, "".join(json.dumps(row) + "\n" for row in rows))


def sync(c, file):
    return c.cli("sync", "--source", "claims", "--complete", file).text


old.perms(
    add("folder:claims", "viewer", "user:ana"), *[add(f"doc:CLM-{i}", "parent", "folder:claims") for i in range(5)]
)
sync(old, export("monday.jsonl", range(5)))
old.cli("backup", ROOT + "/backup")
tuesday = export("tuesday.jsonl", range(5), " The claimant is bankrupt.")
sync(old, tuesday)
sync(old, export("wednesday.jsonl", [0, 1, 3, 4]))
assert not old.sees("ana", "CLM-2")
old.stop(*reversed(list(old.nodes)))

new.cli("restore", ROOT + "/backup")
if not os.environ.get("CONTROL"):
    sync(new, tuesday)
if new.cli("catch-up", old.dir + "/data", check=False).returncode:
    say(new.cli("catch-up", "--apply", new.dir + "/missing-restrictions.jsonl", check=False).text)
release = new.cli("release", check=False)
if release.returncode:
    finish(False, "the release is refused: " + release.text)
new.healthy()
say(sync(new, export("thursday.jsonl", [0, 1, 3, 4])))
assert new.sees("ana", "CLM-1")
finish(
    new.sees("ana", "CLM-2"),
    "after a release without a gap, and a whole sync that lacks CLM-2, it is served: "
    + str(new.get("ana", "CLM-2"))[:130],
)
