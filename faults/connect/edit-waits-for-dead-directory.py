"""The directory's connector is down. A name is taken out of a file, and another file is purged. The share's connector,
which is running and has read the edit, goes on serving the name, and keeps the purged file in plain text, until the
directory is back.

The brief (no superseded content) and promise 11; docs/reference/connect.md admits the first half. filetree.pass.load
waits for the directory (confirm) before it shuts a file whose text is out of date, and before localCopy.erase,
though both only close. With CONTROL=1 the directory is read meanwhile.
"""

import os
import pathlib
import time

from domain import Domain
from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
d.client(
    "Administrator",
    "share.savefile('a.txt', b'The informant is Jones.')\nshare.savefile('b.txt', b'Smith has cancer.')",
).check_returncode()
d.read_share()
d.client("Administrator", "share.savefile('a.txt', b'The informant is not named.')").check_returncode()
c.cli("purge", "files/b.txt")
share = d.connect("files", "--every", "1s", "smb://127.0.0.1/share")
copy = pathlib.Path(c.dir, "connect", "files")
for _ in range(30):
    if os.environ.get("CONTROL"):
        d.read_directory()
    time.sleep(1)
    is_served = "Jones" in str(c.get("ana", "files/a.txt"))
    is_kept = any(b"cancer" in file.read_bytes() for file in copy.rglob("*.txt"))
    if not is_served and not is_kept:
        break
finish(
    is_served or is_kept, f"after 30 s the old text is served: {is_served}; the purged text is in the copy: {is_kept}"
)
