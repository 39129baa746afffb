"""A folder of a Samba share was made on the server's disk, as by rsync, and has a wall against ana. Between two passes
somebody saves a file in it, and renames it. Picket takes it for a new folder, without the wall, and serves ana that
file and all later ones.

docs/reference/connect.md ("a file or folder is renamed: people's restrictions follow it"). For what it hasn't made
itself, Samba gives the earliest of three times as the birth (source3/lib/system.c, calc_create_time_stat), so a new
file moves its folder's. filetree.Stamp.isOf has only the birth for a folder, and localCopy.move then passes over a
file id that is the same. With CONTROL=1 the folder is made through the share.
"""

import os
import time

from domain import Domain
from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
if os.environ.get("CONTROL"):
    d.client("Administrator", "share.mkdir('smith')").check_returncode()
else:
    os.mkdir(d.dir + "/share/smith")
d.client("Administrator", r"share.savefile('smith\\suit.txt', b'Smith sues his neighbour Ana.')").check_returncode()
d.read_share()
assert c.sees("ana", "files/smith/suit.txt")
c.cli("grant", "folder:files/smith", "blocked", "user:ana")
d.read_share()
assert not c.sees("ana", "files/smith/suit.txt")
time.sleep(1)
steps = r"share.savefile('smith\\offer.txt', b'Smith would settle for ninety thousand.'); share.rename('smith', 'smith-2027')"
d.client("Administrator", steps).check_returncode()
d.read_share()
d.read_share()
assert c.sees("Administrator", "files/smith-2027/offer.txt")
finish(c.sees("ana", "files/smith-2027/offer.txt"), "ana is served a file of the folder that was walled against her")
