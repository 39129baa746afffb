"""Ben was revoked from a document. One sync moves it to a folder that he views, and puts him in a group that views
its old folder. He reads it. The same rows in a load of over 10,000 changes keep him out.

Cause: a small load writes memberships before it moves (ingest/rules/diff.go AtOnce), so allows (store/permissions/
exclusions.go) takes him for a reader at the old place. CONTROL=1 makes the load large.
"""

import os

from lib import Cluster, doc, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
ROWS = ["doc:d,viewer,user:ben", "folder:team,viewer,group:team", "folder:open,viewer,user:ben"]
JOINERS = [f"group:all,member,user:u{i}" for i in range(12000 if os.environ.get("CONTROL") else 1)]


def sync(folder, *more):
    rows = ["object,relation,subject", f"doc:d,parent,folder:{folder}", *more, *ROWS, ""]
    c.cli("sync", "--source", "hr", "--as-of", "now", write("acl.csv", "\n".join(rows)))


sync("team")
c.put(doc("d", "Ben is to be dismissed."))
c.cli("revoke", "doc:d", "viewer", "user:ben")
assert not c.sees("ben", "d")
sync("open", "group:team,member,user:ben", *JOINERS)
finish(c.sees("ben", "d"), f"ben reads the document that he was revoked from: {c.sees('ben', 'd')}")
