"""A Samba share has a folder that is closed to ana, and an open folder with symbolic links to a file and a folder in
it. Samba refuses her both links, since their targets lie in the closed folder. Picket serves her their text under
the links' paths.

Promise 12, and docs/reference/connect.md ("Links ... are passed over"). By default (follow symlinks = yes) Samba
shows a link as its target, with no reparse attribute. So smb.isPassedOver never sees one, and walk.describe joins
the target's descriptor with the folders above the link, and not with those above the target. The target's file id is
in the same listing under its real path. With CONTROL=1 there are no links.
"""

import os

from domain import ADMIN_READS, Domain
from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
d.client(
    "Administrator",
    r"""
for name in ("hr", "hr\\reports", "public"):
    share.mkdir(name)
share.savefile("hr\\pay.txt", b"Ben earns 91000.")
share.savefile("hr\\reports\\cuts.txt", b"Ben will be dismissed.")
"""
    + f"rules('hr', 'D:P{ADMIN_READS}')",
).check_returncode()
if not os.environ.get("CONTROL"):
    os.symlink("../hr/pay.txt", d.dir + "/share/public/pay.txt")
    os.symlink("../hr/reports", d.dir + "/share/public/reports")
d.read_share()
assert d.ana_opens() and c.sees("ana", "files/claim.txt")
for name in ("hr/pay.txt", "hr/reports/cuts.txt", "public/pay.txt", "public/reports/cuts.txt"):
    assert d.client("ana", f"share.loadfile({name.replace('/', chr(92))!r})").returncode, name
served = c.texts("ana", "Ben", wait=True)
served = [text for text in served if "Ben" in text]
finish(served, f"ana, whom Samba refuses by every path, is served {served}")
