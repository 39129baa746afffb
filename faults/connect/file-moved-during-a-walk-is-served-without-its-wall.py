"""A connected file has a wall against ana. Somebody moves it to another folder while the connector is walking the
share, so that the walk sees it in both places. Picket loads the new place as a copy, and serves ana the walled text,
for good. Nothing is listed.

Promise 9 ("the same document"); docs/reference/connect.md ("a file or folder is renamed: people's restrictions
follow it"). filetree/listing.go newListing takes a file id that it meets twice for a hard link, and gives the later
path an identity of its own. The import then runs on both, though the second walk has only the new one. A running
connector is walking for much of the time. With CONTROL=1 the file is moved between two passes.
"""

import ctypes
import os
import threading

from domain import Domain
from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
share = d.dir + "/share"
made = r"share.mkdir('claims'); share.mkdir('claims\\settled'); share.savefile('case.txt', b'Smith sues his neighbour Ana.')"
d.client("Administrator", made).check_returncode()
for n in range(1500):  # so that a walk takes a moment
    with open(f"{share}/claims/{n}.txt", "w") as file:
        file.write(f"Claim {n}.")
d.read_share()
c.cli("grant", "doc:files/case.txt", "blocked", "user:ana")
d.read_share()
assert not c.sees("ana", "files/case.txt")


def move():
    os.rename(f"{share}/case.txt", f"{share}/claims/settled/case.txt")


if os.environ.get("CONTROL"):
    move()
else:
    libc, IN_ACCESS = ctypes.CDLL(None), 1
    events = libc.inotify_init()
    assert libc.inotify_add_watch(events, f"{share}/claims".encode(), IN_ACCESS) >= 0
    threading.Thread(
        target=lambda: os.read(events, 4096) and move(), daemon=True
    ).start()  # once that folder is being listed
for _ in range(3):
    d.read_share()
assert c.sees("ana", "files/claim.txt") and not c.sees("Administrator", "files/case.txt")
finish(c.sees("ana", "files/claims/settled/case.txt"), "ana is served the walled file in its new folder")
