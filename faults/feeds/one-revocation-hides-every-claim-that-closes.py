"""A temp is given the folder of open claims by hand, and revoked again. From then on, every claim that is moved from
'open' to 'closed' vanishes for all handlers, night after night, until somebody releases it, although 'closed' does
not admit the temp. The import exits with 0, and a release doesn't help the next claim.

Promise (permissions.md): when a load 'moves a file out from under a revocation', 'the same people stay out in the
new place'; and (reference/permissions.md) it is withheld only if the revoked viewer 'is let in by the new place'.
Rule 4 of reference/importing.md says the opposite, so either the behaviour or those two pages are wrong. Cause:
internal/store/permissions/provisional_copy.go, revocationsOf, withholds for any revoked viewer, whoever the new
place admits. CONTROL=1 leaves out the grant and its revocation.
"""

import os

from lib import ROOT, Cluster, finish, port, say, write

CONTROL = os.environ.get("CONTROL")
SMALL = ("--store-replicas", "1", "--replicas", "1", "--shards", "1", "--gateways", "1")
c = Cluster(port(7400), *SMALL)
share = os.path.join(ROOT, "share")
acl = write(
    "acl.csv",
    "object,relation,subject\ngroup:claims,member,user:ana\nfolder:share/open,viewer,group:claims\nfolder:share/closed,viewer,group:claims\n",
)
for n, word in enumerate(["turnips", "harpsichord", "greenhouse"]):
    write(f"share/open/CLM-{n}/note.txt", f"This claim is all about the {word} of the insured.\n")
write("share/closed/CLM-9/note.txt", "An old claim for a bicycle.\n")
c.cli("import", "--folders", share, acl)
if not CONTROL:
    c.cli("grant", "folder:share/open", "viewer", "user:temp")
    c.cli("revoke", "folder:share/open", "viewer", "user:temp")
lost = []
for n in range(2):
    os.rename(f"{share}/open/CLM-{n}", f"{share}/closed/CLM-{n}")
    say(c.cli("import", "--folders", share, acl).text)
    id = f"share/closed/CLM-{n}/note.txt"
    assert not c.sees("temp", id)
    if not c.sees("ana", id):
        lost.append(id)
        c.cli("review", "--release", f"folder:share/closed/CLM-{n}", check=False)
finish(bool(lost), f"hidden from a handler who was never revoked: {lost}")
