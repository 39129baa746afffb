"""A folder's last file is moved out of it, on a share that has no restriction of any person's. The pass warns that a
change is held back "because it would open access", and advises picket lift --all. Nothing is held: the row is the
connector's own, and is gone by then.

docs/connect.md; a false report, whose advice would also lift every wall that the share's moved files have kept. The
import copies the gate that shut the old folder, and filetree/load.go importCopy keeps its remark, though open takes
that gate down in the same pass. With CONTROL=1 nothing is moved.
"""

import os
import subprocess

import lib
from domain import Domain
from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
d.client(
    "Administrator", r"share.mkdir('smith'); share.savefile(r'smith\suit.txt', b'Smith sues his neighbour.')"
).check_returncode()
d.read_share()
if not os.environ.get("CONTROL"):
    d.client("Administrator", r"share.rename(r'smith\suit.txt', 'suit.txt')").check_returncode()
command = [lib.PICKET, "connect", "--dir", c.dir, "--once", "--source", "files", "smb://127.0.0.1/share"]
share = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
while share.poll() is None:
    d.read_directory()
said, held = share.stdout.read(), c.cli("lift").text
finish("lift --all" in said and "files/" not in held, f"the pass says {said[:150]!r}, and picket lift says {held!r}")
