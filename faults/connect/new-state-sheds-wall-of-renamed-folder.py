"""A connected folder has a wall against ana. The connector's host is replaced, so that it starts with an empty --state,
and while it was down somebody has moved the folder. Its old files keep the wall, but ana is served every file that
is saved there later.

docs/reference/connect.md ("a file or folder is renamed: people's restrictions follow it"), and
connect.Config.StateDir ("losing it costs only time"). The cluster knows a folder only by the inode of the
connector's copy, not by the server's file id, and tree/folders.go folderMoves drops the folder's provisional move
because the root is by path. With CONTROL=1 the state is kept.
"""

import os
import shutil

from domain import Domain
from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
d.client(
    "Administrator", r"share.mkdir('smith'); share.savefile('smith\\suit.txt', b'Smith sues his neighbour Ana.')"
).check_returncode()
d.read_share()
c.cli("grant", "folder:files/smith", "blocked", "user:ana")
d.read_share()
if not os.environ.get("CONTROL"):
    shutil.rmtree(c.dir + "/connect/files")
d.client("Administrator", "share.rename('smith', 'smith-2027')").check_returncode()
d.read_share()
d.client(
    "Administrator", r"share.savefile('smith-2027\\offer.txt', b'Smith would settle for ninety thousand.')"
).check_returncode()
d.read_share()
assert c.sees("ana", "files/claim.txt")
finish(
    c.sees("ana", "files/smith-2027/offer.txt"), "ana is served a new file of the folder that was walled against her"
)
