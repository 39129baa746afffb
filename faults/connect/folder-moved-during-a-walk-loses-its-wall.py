"""A connected folder has a wall against ana. Somebody moves it to the share's top while the connector is walking the
share. That walk has listed the top already, and the folder's old parent not yet, so it takes the folder for deleted,
and the next pass makes a new one. Its files keep copies of the wall, but the folder has none, and ana is served each
file that is saved there later.

docs/reference/connect.md ("a file or folder is renamed: it isn't read again, and people's restrictions follow it").
A listing over SMB is no snapshot, and go-smb2's ReaddirPlus also drops whatever is renamed before its descriptor is
read. Yet filetree.pass.follow removes from the copy all that one walk lacks, though the same pass's second walk sees
its file id again. A running connector is walking for much of the time. With CONTROL=1 the folder is moved between
two passes.
"""

import ctypes
import os
import threading

from domain import Domain
from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
share = d.dir + "/share"
d.client(
    "Administrator",
    r"""
for name in ("claims", "claims\\open", "claims\\open\\smith"):
    share.mkdir(name)
share.savefile("claims\\open\\smith\\suit.txt", b"Smith sues his neighbour Ana.")
""",
).check_returncode()
for n in range(2000):  # so that a walk takes a moment
    with open(f"{share}/claims/{n}.txt", "w") as file:
        file.write(f"Claim {n}.")
d.read_share()
assert c.sees("ana", "files/claims/open/smith/suit.txt")
c.cli("grant", "folder:files/claims/open/smith", "blocked", "user:ana")
d.read_share()
assert not c.sees("ana", "files/claims/open/smith/suit.txt")


def move():
    os.rename(f"{share}/claims/open/smith", f"{share}/smith")


if os.environ.get("CONTROL"):
    move()
else:
    libc, IN_ACCESS = ctypes.CDLL(None), 1
    events = libc.inotify_init()
    assert libc.inotify_add_watch(events, f"{share}/claims".encode(), IN_ACCESS) >= 0
    threading.Thread(
        target=lambda: os.read(events, 4096) and move(), daemon=True
    ).start()  # once that folder is being listed
d.read_share()
d.read_share()
d.client(
    "Administrator", r"share.savefile('smith\\offer.txt', b'Smith would settle for ninety thousand.')"
).check_returncode()
d.read_share()
assert c.sees("Administrator", "files/smith/offer.txt")
finish(c.sees("ana", "files/smith/offer.txt"), "ana is served a new file of the folder that was walled against her")
