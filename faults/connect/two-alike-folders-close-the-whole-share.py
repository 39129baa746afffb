"""Somebody makes the folders "Client A" and "ClientA" on a share, each with a file. From then on every pass fails,
taking one name for a misspelling of the other, and advises --allow-unknown, which picket connect doesn't have. No
edit or new file is loaded, so text that was cut from a file is still served. After --max-lag nobody is served any
file of the share. The same follows if a folder "old" is deleted, and one called "Old" is made after a later pass.

docs/connect.md (a share stays searchable; what can't be read closes by itself). Windows and Samba hold these to be
two names. filetree.pass.importCopy leaves out AllowUnknown, so rules.Doubts.Resolve checks the server's names as if
a person had typed them. With CONTROL=1 the second folder is "Client B".
"""

import os
import time

import domain
from lib import Cluster, finish, port

MAX_LAG = 20


class Domain(domain.Domain):
    def pass_succeeds(self):
        self.read_directory()
        share = self.connect("files", "--max-lag", f"{MAX_LAG}s", "smb://127.0.0.1/share")
        while share.poll() is None:
            self.read_directory()
        return not share.returncode


c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
assert d.pass_succeeds() and c.sees("ana", "files/claim.txt")
ends = time.time() + MAX_LAG + 1
for folder in ("Client A", "Client B" if os.environ.get("CONTROL") else "ClientA"):
    d.client(
        "ana", f"share.mkdir({folder!r}); share.savefile({folder + chr(92) + 'note.txt'!r}, b'A note.')"
    ).check_returncode()
d.client("ana", "share.savefile('claim.txt', b'Withdrawn.')").check_returncode()
passes = [d.pass_succeeds()]
is_stale = "cellar" in str(c.get("ana", "files/claim.txt"))
while time.time() < ends:
    time.sleep(3)
    passes.append(d.pass_succeeds())
assert d.ana_opens()
finish(
    not c.sees("ana", "files/claim.txt"),
    f"{passes.count(False)} of {len(passes)} passes failed, an edited file kept its old text: {is_stale}, and then the share closed",
)
