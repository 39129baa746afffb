"""After a backup, a message is filed and retracted. A reply quotes it with a garbled apostrophe, and the import holds
that passage back. The site is lost. The operator restores the backup, repeats the retraction, runs the latest load and
releases. Every step exits with 0, and the reply now serves the retracted sentence.

Promise 9: no recovery lifts a restriction. Cause: the load plans both files as new and unrestricted, and the release
looks for copies only by their whole sentences, and only in files. CONTROL=1 quotes the sentence exactly, and the
release is then refused.
"""

import os

from lib import ROOT, Cluster, finish, port, write

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
SECRET = "The claimant’s doctor has treated her for depression since the spring of last year."
HEAD = "From: ben@larkmoor.example\nTo: cleo@larkmoor.example\nContent-Type: text/plain; charset=utf-8\n"
old = Cluster(port(7400), *SMALL)
load = (
    "import",
    "--folders",
    ROOT + "/share",
    write("acl.csv", "object,relation,subject\nfolder:share,viewer,user:ana\n"),
)
write("share/notice.txt", "Hail dented the bonnet.\n")
old.cli(*load)
old.cli("backup", ROOT + "/monday")
write("share/1.eml", f"{HEAD}Subject: Medical report\n\n{SECRET}\n")
old.cli(*load)
old.cli("retract", "share/1.eml")
quoted = SECRET if os.environ.get("CONTROL") else SECRET.encode().decode("cp1252")
write("share/2.eml", f"{HEAD}Subject: A question\n\nThank you for this.\n\n> {quoted}\n")
old.cli(*load)
assert old.sees("ana", "share/2.eml") and not old.texts("ana", "depression")
old.kill(*old.nodes)

new = Cluster(port(7400) + 100, *SMALL, name="new")
new.cli("restore", ROOT + "/monday")
new.cli("retract", "share/1.eml")
new.cli(*load)
released = new.cli("release", "--accept-gap", check=False)
if released.returncode:
    assert "share/2.eml" in released.text, released.text
    finish(False, "the release is refused: " + released.text)
new.healthy()
found = new.texts("ana", "depression")
finish(found, f"after the release ana finds {found}")
