"""A folder was imported from a mount, and a share's connector takes it over with --moved. One subfolder has an umlaut
that is spelt as a Mac saves it. Its files are then served to nobody, for good, though all may open them. Each pass
exits 0 and lists nothing.

docs/connect.md ("where it closes more, it lists the file"), and promise 5. filetree/listing.go newListing composes
every name, but tree/spelling.go respell gives the file its earlier id. So the served id is in no walk, and is shut.
With CONTROL=1 the name is composed.
"""

import os
import shutil
import subprocess

import lib
from domain import Domain
from lib import ROOT, Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
NAMES = ["M\u00fcller", "Mu\u0308ller"]
name = NAMES[0 if os.environ.get("CONTROL") else 1]
d.client(
    "Administrator", f"share.mkdir({name!r}); share.savefile({name!r} + r'\\suit.txt', b'A suit over a roof.')"
).check_returncode()
c.cli("import", "--folders", shutil.copytree(d.dir + "/share", ROOT + "/files"))
d.read_directory()
for _ in range(2):
    command = [lib.PICKET, "connect", "--dir", c.dir, "--once", "--moved", "--source", "files", "smb://127.0.0.1/share"]
    share = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    while share.poll() is None:
        d.read_directory()
    if share.returncode or "ller" in share.stdout.read():
        finish(False, "the pass says so")
assert c.sees("ana", "files/claim.txt")
finish(not any(c.sees("ana", f"files/{n}/suit.txt") for n in NAMES), "the file is served to nobody, and isn't listed")
