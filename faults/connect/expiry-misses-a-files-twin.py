"""A file on a share gets a second id, by a link. Its first id is then given an expiry, which passes. The file stays
served under the second id, after any number of passes.

Promise: each path to one file "gets what people have put on the others, at the next pass" (docs/reference/connect.md).
Cause: an unchanged file takes nothing again from one that it is linked to, and tree/share.go, retractTwins, makes up
for that only with retractions. CONTROL=1 retracts the first id instead.
"""

import os

from share_rig import Shares

from lib import finish

FIRST, SECOND = "files/hr/offer.txt", "files/link/offer.txt"
s = Shares()
c = s.cluster
s.write(FIRST, "We offer Mr Dunwoody 41,000 pounds in settlement.")
s.read()
os.symlink("hr", s.on_disk("files/link"))
s.read()
assert c.sees("ana", FIRST) and c.sees("ana", SECOND)
if os.environ.get("CONTROL"):
    c.cli("retract", FIRST)
else:
    c.cli("expire", FIRST, "--at", "2020-01-01T00:00:00Z")
s.read()
s.read()
assert not c.sees("ana", FIRST)
finish(c.sees("ana", SECOND), f"ana finds {c.texts('ana', 'Dunwoody')}")
