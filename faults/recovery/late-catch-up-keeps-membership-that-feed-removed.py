"""Monday's state is backed up. Tuesday's HR export adds ana to a group, and Wednesday's takes her out again, which is
acknowledged. The site is lost. The operator restores the backup, syncs the latest export that has survived,
Tuesday's, and then catches up from all the old disks and applies the whole list. The list doesn't mention ana,
`release` finds no gap, and she reads the group's documents. (So it goes for a viewer, a clearance, and a move into
an open folder and back.) The catch-up even copies the note which says that Tuesday's file was replaced.

Promise: a stale file and a restore lift no revocation (promise 9), and the list revokes "a parent or membership that
a feed removed" since the backup (docs/reference/backup.md). Cause: internal/backup/restrictions.go, news.add
compares only the backup with the old cluster's last state, so a row that came and went there is `onlyHere`;
restrictions_facts.go, listPinned lists such a row only if a person's pin tells of it. With CONTROL=1 the catch-up
comes before any sync.
"""

import os
import time

from lib import ROOT, Cluster, doc, finish, port, say, write

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
old, new = Cluster(port(23000), *SMALL), Cluster(port(23000) + 100, *SMALL, name="new")


def export(name, *members):
    time.sleep(1.1)
    return write(
        name,
        "object,relation,subject\n"
        + "".join(f"group:fraud,member,user:{m}\n" for m in members)
        + "doc:case,viewer,group:fraud\n",
    )


def sync(c, file):
    c.cli("sync", "--source", "hr", file)


old.put(doc("case", "The claimant is suspected of arson."))
sync(old, export("monday.csv", "ben"))
old.cli("backup", ROOT + "/backup")
tuesday = export("tuesday.csv", "ana", "ben")
sync(old, tuesday)
sync(old, export("wednesday.csv", "ben", "cy"))
assert not old.sees("ana", "case")
old.stop(*reversed(list(old.nodes)))

new.cli("restore", ROOT + "/backup")
if not os.environ.get("CONTROL"):
    sync(new, tuesday)
catch_up = new.cli("catch-up", old.dir + "/data", check=False)
say(catch_up.text)
if catch_up.returncode:
    new.cli("catch-up", "--apply", new.dir + "/missing-restrictions.jsonl", check=False)
release = new.cli("release", check=False)
if release.returncode:
    finish(False, "the release is refused: " + release.text)
new.healthy()
assert new.sees("ben", "case")
finish(new.sees("ana", "case"), "after a release without a gap, ana reads what Wednesday's sync took from her")
