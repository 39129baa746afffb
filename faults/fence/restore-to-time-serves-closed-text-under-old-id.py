"""A feed renames a document. Later it is expired under its new id, which withdraws the old id too. A restore to a time
between the two expires only the new id, and serves the text under the old one. Every command exits with 0.

Promise (backup.md): after --to, "later revocations, walls, retractions, expiries, holds and purges still hold".

Cause: internal/backup/restrictions_documents.go, mustWithdraw takes the old id's withdrawal for a deletion to undo;
documentEntries writes the new id's record directly. HOW=retract has a new version and a retraction of the clause, in
place of the expiry. CONTROL=1 restores without --to.
"""

import datetime
import json
import os
import time

from lib import ROOT, Cluster, Json, add, doc, finish, port, say, write

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
TEXT = "The claimant Quillon started the fire himself on the night."
MOVE = {"moved_from": ["a"], "moved_at": "2026-01-01T00:00:00Z"}
old, new = Cluster(port(7400), *SMALL, name="old"), Cluster(port(7400) + 100, *SMALL, name="new")
os.mkdir(ROOT + "/archive")
archive = ("file://" + ROOT + "/archive", "--key-file", ROOT + "/key")


def feed(line: Json) -> None:
    rows = write("rows.csv", f"object,relation,subject\ndoc:{line['id']},parent,folder:claims\n")
    old.cli("import", "--source", "claims", write("feed.jsonl", json.dumps(line) + "\n"), rows)


def served(cluster: Cluster) -> list[str]:
    return [d for d in "ab" if TEXT in str(cluster.get("ana", d))]


feed(doc("a", TEXT, "Water entered the cellar."))
old.perms(add("folder:claims", "viewer", "user:ana"))
feed(doc("b", TEXT, "Water entered the cellar.", **MOVE))
old.cli("archive", "start", *archive)
to = datetime.datetime.now(datetime.UTC).isoformat()
if os.environ.get("HOW") == "retract":
    feed(doc("b", TEXT, "Water entered the kitchen.", **MOVE))
    old.cli("retract", "b", "--chunks", "0", "--version", "2")
else:
    old.cli("expire", "b", "--at", "2020-01-01T00:00:00Z")
assert not served(old)
time.sleep(4)
old.stop(*old.nodes)
say(new.cli("restore", *archive, *(() if os.environ.get("CONTROL") else ("--to", to))).text)
new.cli("release")
new.healthy()
found = new.texts("ana", TEXT, wait=True)
finish(bool(served(new)) or TEXT in found, f"the clause is served under {served(new)}; a search gives {found}")
