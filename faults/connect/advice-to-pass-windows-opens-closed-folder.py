"""A Samba share has acl_xattr:ignore system acls = yes, and is read with --windows, as the reference says. A folder was
made on the server's disk with the mode 0700, and holds a file with the mode 0644. The folder's descriptor admits
only its owner, and Samba refuses ana the file. Picket serves it to everybody, and lists nothing.

Promise 12, and docs/reference/connect.md ("Pass --windows also for a Samba share with ..."). That setting stops
Samba from writing Unix rights (vfs_acl_xattr(8)), but the kernel still checks those that there are. With --windows,
walk.into drops every folder's rules, though here they say just what the disk does. With CONTROL=1 there is no
--windows.
"""

import os
import pathlib

import domain
from lib import Cluster, finish, port

domain.CONFIGURATION += "acl_xattr:ignore system acls = yes\n"


class Domain(domain.Domain):
    def connect(self, source, *args):
        return super().connect(
            source, *args, *(["--windows"] if source == "files" and not os.environ.get("CONTROL") else [])
        )


c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
folder = pathlib.Path(d.dir, "share", "hr")
folder.mkdir(0o700)
(folder / "pay.txt").write_text("Ben earns 91000.")
(folder / "pay.txt").chmod(0o644)
d.read_share()
assert d.ana_opens() and c.sees("ana", "files/claim.txt")
assert "3221225506" in d.client("ana", r"share.loadfile('hr\\pay.txt')").stderr  # access is denied
finish(c.sees("ana", "files/hr/pay.txt"), "ana is served a file in a folder that Samba closes to her")
