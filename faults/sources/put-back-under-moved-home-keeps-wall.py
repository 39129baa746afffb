"""A document from which a group was revoked goes to a folder that this group views, and back. Meanwhile its first
folder has moved, between two folders with the same viewer. A member who read it at first, by another group, stays
walled off, though nobody gains anything by the return (V1).

Cause: store/permissions/exclusions_moves.go dropKeptExclusions compares the folders' names, and dropNeedlessWalls
takes the first folder's own group for a new one. CONTROL=1 leaves the first folder where it is.
"""

import os

from lib import Cluster, doc, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
ROWS = ["doc:d,viewer,group:temps", "group:temps,member,user:ana", "group:temps,member,user:tom"]
ROWS += ["folder:home,viewer,group:seniors", "group:seniors,member,user:ana", "folder:away,viewer,group:temps"]
ROWS += ["folder:current,viewer,user:boss", "folder:archive,viewer,user:boss"]


def move(folder: str, above_home: str) -> None:
    rows = [
        "object,relation,subject",
        *ROWS,
        f"doc:d,parent,folder:{folder}",
        f"folder:home,parent,folder:{above_home}",
    ]
    c.cli("sync", "--source", "hr", "--as-of", "now", write("acl.csv", "\n".join(rows) + "\n"))


move("home", "current")
c.put(doc("d", "The hull is covered."))
c.cli("revoke", "doc:d", "viewer", "group:temps")
assert c.sees("ana", "d")
later = "current" if os.environ.get("CONTROL") else "archive"
move("away", "current")
move("away", later)
move("home", later)
assert not c.sees("tom", "d")
finish(not c.sees("ana", "d"), f"ana reads in the first place: {c.sees('ana', 'd')}")
