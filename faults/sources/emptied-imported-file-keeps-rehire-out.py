"""A source imports temps.csv once. Its nightly sync then has that file honestly empty. A leaver is revoked by hand,
leaves the staff file, and is rehired, but stays locked out. CONTROL=1 gives the empty file another name.
"""

import os

from lib import Cluster, doc, finish, port, say, write

c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CONTROL = bool(os.environ.get("CONTROL"))


def rows(name, users):
    return write(name, "object,relation,subject\n" + "".join(f"doc:handbook,viewer,user:{user}\n" for user in users))


def sync(night, staff, *more):
    say(c.cli("sync", "--source", "hr", rows("staff.csv", [f"joiner{i}" for i in range(night)] + staff), *more).text)


STAFF = [f"u{i}" for i in range(200)]
c.put(doc("handbook", "The staff handbook."))
sync(0, STAFF)
c.cli("import", "--source", "hr", rows("temps.csv", ["t1", "t2", "t3"]))
empty = rows("other.csv" if CONTROL else "temps.csv", [])
sync(1, STAFF, empty)
c.cli("revoke", "doc:handbook", "viewer", "user:u48")
for night in (2, 3):
    sync(night, [user for user in STAFF if user != "u48"], empty)
sync(4, STAFF, empty)
finish(not c.sees("u48", "handbook"), f"the rehired user reads: {c.sees('u48', 'handbook')}")
