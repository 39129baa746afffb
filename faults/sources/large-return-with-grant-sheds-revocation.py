"""A group was revoked from a document, which then moved and got a wall. A load of over 10,000 changes puts it back, and
makes ben, of that group, a viewer of that folder. He reads it. The same rows in a small load keep him out.

Cause: the return ends the wall before the load has granted, and judgeBehindTempWall then takes ben for a reader at the
place that it has just left, where only that wall kept him out. CONTROL=1 makes the load small.
"""

import os

from lib import Cluster, doc, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
ROWS = ["doc:d,viewer,group:temps", "group:temps,member,user:ben", "group:staff,member,user:ben"]
ROWS += ["folder:open,viewer,group:staff", "folder:home,viewer,user:ana"]
JOINERS = [f"group:all,member,user:u{i}" for i in range(1 if os.environ.get("CONTROL") else 12000)]


def sync(folder, *more):
    rows = ["object,relation,subject", f"doc:d,parent,folder:{folder}", *more, *ROWS, ""]
    c.cli("sync", "--source", "hr", "--as-of", "now", write("acl.csv", "\n".join(rows)))


sync("home")
c.put(doc("d", "Ben is to be dismissed."))
c.cli("revoke", "doc:d", "viewer", "group:temps")
assert not c.sees("ben", "d")
sync("open")
assert not c.sees("ben", "d")
sync("home", "folder:home,viewer,user:ben", *JOINERS)
assert c.sees("ana", "d")
finish(c.sees("ben", "d"), f"ben reads the document that his group was revoked from: {c.sees('ben', 'd')}")
