"""A name is blacked out in a private file, by a tool that keeps the file's size and date, and the file is then opened
to ana. Picket serves her the name, which she never could read at the share. No later pass mends that.

Promise 12; docs/reference/connect.md admits that Samba doesn't tell of such an edit. filetree/listing.go
Stamp.hasBytesOf keeps the old bytes even when the rules have opened, which is when a second reading would be cheap
and would matter. With CONTROL=1 the edit gives the file a new date.
"""

import os

from domain import ADMIN_READS, READ, Domain
from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
path = d.dir + "/share/claim.txt"
d.client("Administrator", "share.savefile('claim.txt', b'The informant is Jones.')").check_returncode()
d.set_rules(ADMIN_READS)
d.read_share()
assert not d.ana_opens() and not c.sees("ana", "files/claim.txt")
before = os.stat(path)
d.client("Administrator", "share.savefile('claim.txt', b'The informant is XXXXX.')").check_returncode()
if not os.environ.get("CONTROL"):
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
d.set_rules(f"{ADMIN_READS}(A;;{READ};;;{d.ana})")
d.read_share()
d.read_share()
assert "XXXXX" in d.client("ana", "print(share.loadfile('claim.txt'))").stdout
finish(
    "Jones" in str(c.get("ana", "files/claim.txt")), "ana is served the name that was blacked out before she was let in"
)
