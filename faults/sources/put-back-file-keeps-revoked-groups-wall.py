"""A document with a revoked group goes to another folder and back. A member who read it at first stays walled off.

limiting-access.md: the wall "ends when it is put back". Cause: store/permissions/exclusions_moves.go judgePath
judges the return as a move too, in which the first folder's group is new.
CONTROL=1 has that group view both folders.
"""

import os

from lib import Cluster, doc, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
ROWS = ["doc:d,viewer,group:temps", "group:temps,member,user:ana", "group:seniors,member,user:ana"]
ROWS += ["folder:top,viewer,group:seniors", "folder:open,viewer,group:staff", "group:staff,member,user:ben"]
if os.environ.get("CONTROL"):
    ROWS.append("folder:open,viewer,group:seniors")


def move(folder):
    rows = ["object,relation,subject", *ROWS, f"doc:d,parent,folder:{folder}", ""]
    c.cli("sync", "--source", "hr", "--as-of", "now", write("acl.csv", "\n".join(rows)))


move("top")
c.put(doc("d", "The hull is covered."))
c.cli("revoke", "doc:d", "viewer", "group:temps")
assert c.sees("ana", "d")
move("open")
move("top")
finish(not c.sees("ana", "d"), f"ana reads in the first place: {c.sees('ana', 'd')}")
