"""A share's connector is paused in the midst of a pass, and a second one takes its place, with a --state of its own. A
file is edited and closed to ana, and the second connector loads both changes. The first wakes, puts the superseded
text back as a new version, and takes the file's rule down. Ana is served it until some connector makes another pass.
Both exit with 0.

Promise 12. Only a lock in --state keeps two connectors of a source apart (cmd/picket/connect.go claimState).
filetree.pass.importCopy loads its old copy, and open lowers whatever its old walks lack, with no check that a later
pass has ended. With CONTROL=1 the first connector is killed instead of woken.
"""

import os
import signal

from domain import ADMIN_READS, Domain
from lib import ROOT, Cluster, finish, port, write

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
d.read_share()
# The converter only tells when the first connector is importing, and holds it there for the signal.
converter = write(
    "convert",
    f"""#!/bin/sh
if mkdir {ROOT}/converting; then for i in $(seq 1200); do [ -e {ROOT}/go ] || sleep 0.1; done; fi
echo 'A scanned page.' > "$2"
""",
)
os.chmod(converter, 0o755)
d.client("Administrator", "share.savefile('fax.tiff', b'a scan')").check_returncode()
SHARE = ("--every", "10m", "--convert", f"tiff={converter} {{in}} {{out}}", "smb://127.0.0.1/share")
first = d.connect("files", *SHARE)
while not os.path.exists(ROOT + "/converting"):
    assert first.poll() is None
    d.read_directory()
first.send_signal(signal.SIGSTOP)

d.set_rules(ADMIN_READS)
d.client("Administrator", "share.savefile('claim.txt', b'Withdrawn, for suspected fraud.')").check_returncode()
assert not d.ana_opens()
second = d.connect("files", "--state", ROOT + "/second", *SHARE)
while second.poll() is None:
    d.read_directory()
if second.returncode:
    finish(False, "the second connector is refused")
assert "fraud" in str(c.get("Administrator", "files/claim.txt")) and not c.sees("ana", "files/claim.txt")

write("go", "")
first.send_signal(signal.SIGKILL if os.environ.get("CONTROL") else signal.SIGCONT)
first.wait()
is_open, is_back = c.sees("ana", "files/claim.txt"), "cellar" in str(c.get("Administrator", "files/claim.txt"))
finish(is_open or is_back, f"ana is served the closed file: {is_open}; the superseded text is back: {is_back}")
