"""A file is deleted before a backup. Afterwards a new file takes its name, is retracted, and is filed elsewhere. The
site is lost. The operator restores the backup, repeats the retraction, runs the latest load and releases. The
retraction hits the earlier file and is not noted, so the retracted one is served. So it goes for a purge.

Promise 9: no recovery lifts a restriction. Cause: gateway/write/awaited_left.go, hadLeftBeforeGap, doubts only a name
whose file had moved, and not one whose file was deleted. CONTROL=1 gives the new file a name of its own, and the
release is then refused.
"""

import os

from lib import ROOT, Cluster, finish, port, write

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
old = Cluster(port(7400), *SMALL)
load = (
    "import",
    "--folders",
    ROOT + "/share",
    write("acl.csv", "object,relation,subject\nfolder:share,viewer,user:ana\n"),
)
write("share/inbox/readme.txt", "The scanner puts its files here.\n")
earlier = write("share/inbox/scan.txt", "Hail dented the bonnet of the insured car in Mill Lane.\n")
old.cli(*load)
os.remove(earlier)
old.cli(*load)
old.cli("backup", ROOT + "/monday")
scan = "share/inbox/scan-2.txt" if os.environ.get("CONTROL") else "share/inbox/scan.txt"
path = write(scan, "The claimant has been treated for depression since the spring.\n")
old.cli(*load)
old.cli("retract", scan)
os.renames(path, ROOT + "/share/claim-2/report.txt")
old.cli(*load)
assert old.texts("ana", "scanner") and not old.texts("ana", "depression")
old.kill(*old.nodes)

new = Cluster(port(7400) + 100, *SMALL, name="new")
new.cli("restore", ROOT + "/monday")
new.cli("retract", scan)
new.cli(*load)
released = new.cli("release", "--accept-gap", check=False)
if released.returncode:
    assert scan in released.text, released.text
    finish(False, "the release is refused: " + released.text)
new.healthy()
found = new.texts("ana", "depression")
finish(found, f"after the release ana finds {found}")
