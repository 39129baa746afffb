"""Ben's payslip is deleted from a Samba share, and Ana's is made, under another name and with rules of its own. They
have the same size and date, as files from one archive often do. Picket never reads hers, and serves her Ben's text
under her file's name.

Promise 12. Samba's file id is the inode number, which ext4 and XFS give to the next file. filetree.Stamp.isOf takes
the number with the size and date for the same file, even if the time of birth differs. localCopy.move then renames
the old bytes, and Stamp.hasBytesOf accepts them, since the name and rules have changed. With CONTROL=1 the second
file is two seconds newer.
"""

import os

from domain import ADMIN_READS, READ, Domain
from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)


def save(name, text, entries, date):
    d.client("Administrator", f"share.savefile({name!r}, {text!r}); rules({name!r}, 'D:P{entries}')").check_returncode()
    os.utime(f"{d.dir}/share/{name}", (date, date))  # as unzip, robocopy and Explorer do
    return os.stat(f"{d.dir}/share/{name}").st_ino


def free_for_the_next_file(inode):
    """Takes up the free inodes that come before one, as the files of a batch would."""
    for n in range(5000):
        with open(f"{d.dir}/share/.{inode}-{n}", "w") as file:
            if os.stat(file.name).st_ino == inode:
                return os.unlink(file.name)


for attempt in range(5):  # another program may take the inode first
    his, hers, date = f"ben-{attempt}.txt", f"ana-{attempt}.txt", 1_700_000_000 + 10 * attempt
    first = save(his, b"Ben earns 91000.", ADMIN_READS, date)
    d.read_share()
    assert c.sees("Administrator", "files/" + his) and not c.sees("ana", "files/" + his)
    os.unlink(f"{d.dir}/share/{his}")
    free_for_the_next_file(first)
    open(f"{d.dir}/share/{hers}", "w").close()
    date += 2 if os.environ.get("CONTROL") else 0
    if save(hers, b"Ana earns 52000.", f"{ADMIN_READS}(A;;{READ};;;{d.ana})", date) == first:
        break
else:
    raise RuntimeError("this file system doesn't use inodes again")
d.read_share()
d.read_share()
served = [chunk["text"] for chunk in c.get("ana", "files/" + hers).get("document", {}).get("chunks", [])]
finish("Ben" in str(served), f"{hers} says 'Ana earns 52000.' at the share, and ana is served {served}")
