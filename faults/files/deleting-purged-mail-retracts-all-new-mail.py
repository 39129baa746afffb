"""Legal has one e-mail purged, and its file is then deleted from the share. From that night on, every new e-mail in any
folder is retracted whole, because it ends in the firm's footer, which twenty other served messages also have. The
import exits with 0 and advises --reinstate, which on the nightly job would also serve every clause that was really
retracted. explain says only that the message 'is retracted'.

Promise (reference/importing.md): 'Nothing follows a trace that is already served without the restriction to all who
will read it, except in the import that sees the loss.' The message checked here arrives two imports later. Rule 3
there has no such exception, and so undoes it. Cause: internal/ingest/tree/missing.go, compareMissing, counts any
shared sentence that isn't declared stock, however many open files have it. CONTROL=1 leaves the purged file on the
share.
"""

import os

from lib import ROOT, Cluster, finish, port, say, write

CONTROL = os.environ.get("CONTROL")
SMALL = ("--store-replicas", "1", "--replicas", "1", "--shards", "1", "--gateways", "1")
c = Cluster(port(7400), *SMALL)
share = os.path.join(ROOT, "share")
FOOTER = "This message is confidential and intended only for the addressee. If you have received it in error, please tell the sender and delete it."


def mail(n, name, text):
    return write(
        f"share/CLM-{n}/{name}.eml",
        f"From: ana@ins.example\nTo: ben@ins.example\nSubject: Claim {n}\nDate: Mon, 04 Jan 2027 10:{n:02}:00 +0000\n\n{text}\n\n{FOOTER}\n",
    )


acl = write("acl.csv", "object,relation,subject\nfolder:share,viewer,user:ana\n")


def night():
    r = c.cli("import", "--folders", share, acl)
    say(r.text)


for n in range(20):
    mail(n, f"letter-{n}", f"The garage will send estimate number {n} tomorrow.")
purged = mail(20, "diagnosis", "The claimant has been treated for depression since the spring.")
night()
c.cli("purge", "share/CLM-20/diagnosis.eml")
if not CONTROL:
    os.remove(purged)
night()
night()
mail(30, "lightning", "Lightning struck the chimney pot of the farmhouse.")
night()
assert not c.texts("ana", "depression")
served = c.sees("ana", "share/CLM-30/lightning.eml")
finish(not served, "an unrelated new e-mail in another folder is " + ("served" if served else "retracted"))
