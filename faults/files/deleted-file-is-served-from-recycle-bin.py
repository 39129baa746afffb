"""A misfiled letter is deleted on a disk that has a recycle bin at its root, as a Windows volume or a NAS share has.
The nightly import takes that for a move, and serves the deleted letter under a new id in the bin, to the viewers of
the top folder, with exit 0. No flag leaves a folder out.

Promise (documents.md): 'deleted ones are withdrawn'; (reference/importing.md): 'Hidden files and links are passed
over'. The connector does pass over the bin. Cause: internal/ingest/source/text.go takes only names that begin with a
dot for hidden. CONTROL=1 uses Samba's bin, .recycle.
"""

import os

from lib import ROOT, Cluster, finish, port, say, write

CONTROL = os.environ.get("CONTROL")
SMALL = ("--store-replicas", "1", "--replicas", "1", "--shards", "1", "--gateways", "1")
c = Cluster(port(7400), *SMALL)
share = os.path.join(ROOT, "share")
acl = write("acl.csv", "object,relation,subject\nfolder:share,viewer,user:ana\n")
letter = write("share/CLM-1/letter.txt", "A misfiled letter about the claimant's divorce.\n")
write("share/CLM-1/notice.txt", "Hail dented the bonnet.\n")
c.cli("import", "--folders", share, acl)
assert c.texts("ana", "divorce")
bin = os.path.join(share, ".recycle" if CONTROL else "$RECYCLE.BIN", "S-1-5-21-1-2-3-1104")
os.makedirs(bin)
os.rename(letter, bin + "/$RK3T9QZ.txt")
say(c.cli("import", "--folders", share, acl, check=False).text)
found = [r["documentId"] for r in c.search("ana", "divorce").get("results", [])]
finish(bool(found), f"the deleted letter is served as {found}")
