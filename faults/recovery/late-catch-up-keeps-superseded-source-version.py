"""A feed numbers its rows. Version 1 is backed up, version 2 has a clause, and version 3, which takes the clause out,
is acknowledged too. The site is lost. The operator restores the backup, loads the latest export that has survived,
which has version 2, and then catches up from all the old disks and applies the whole list. Neither the list nor the
output names the document, `release` finds no gap, and the superseded clause is served, although both records have a
source_version that says which is the later.

Promise: no query after the acknowledgment of a new version returns the superseded content, and for "a new version"
the list "withdraws the old text" (docs/reference/backup.md). Cause: internal/backup/restrictions_documents.go,
mustWithdraw takes whatever was put here for the later version ("ours is the later"), and compares no source_version.
With CONTROL=1 the catch-up comes before any load.
"""

import json
import os
import time

from lib import ROOT, Cluster, add, finish, port, say, write

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
old, new = Cluster(port(23000), *SMALL), Cluster(port(23000) + 100, *SMALL, name="new")


def export(version, text):
    time.sleep(1.1)
    return write(f"{version}.jsonl", json.dumps({"id": "policy", "source_version": version, "text": text}) + "\n")


def sync(c, file):
    c.cli("sync", "--source", "policies", file)


old.perms(add("doc:policy", "viewer", "user:ana"))
sync(old, export(1, "Fire is covered."))
old.cli("backup", ROOT + "/backup")
second = export(2, "Fire is covered. Floods are covered without limit.")
sync(old, second)
sync(old, export(3, "Fire and theft are covered."))
old.stop(*reversed(list(old.nodes)))

new.cli("restore", ROOT + "/backup")
if not os.environ.get("CONTROL"):
    sync(new, second)
catch_up = new.cli("catch-up", old.dir + "/data", check=False)
say(catch_up.text)
if catch_up.returncode:
    new.cli("catch-up", "--apply", new.dir + "/missing-restrictions.jsonl", check=False)
release = new.cli("release", check=False)
if release.returncode:
    finish(False, "the release is refused: " + release.text)
new.healthy()
served = str(new.get("ana", "policy").get("document"))
finish("Floods" in served, "after a release without a gap, ana gets: " + served)
