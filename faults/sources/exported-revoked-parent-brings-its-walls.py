"""A person takes a document out of a folder. In the cluster that imports an export, the document gets the walls that
the folder has gained since, and so is hidden from a viewer who reads it in the first.

Cause: wantUnfiled (ingest/rules/unfiled.go) sends the parent row after its revocation, which the store takes for a new
held move (followsFolder in store/permissions/place.go). CONTROL=1 gives the folder no wall.
"""

import os

from lib import Cluster, add, doc, finish, port, say, write

FLAGS = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
a, b = Cluster(port(7400), *FLAGS, name="a"), Cluster(port(7400) + 100, *FLAGS, name="b")
rows = ["object,relation,subject", "doc:d,parent,folder:board", "doc:d,viewer,user:eve", "folder:board,viewer,user:ben"]
for c in a, b:
    c.put(doc("d", "The hull is covered."))
a.cli("sync", "--source", "hr", write("acl.csv", "\n".join([*rows, ""])))
a.cli("revoke", "doc:d", "parent", "folder:board")
if not os.environ.get("CONTROL"):
    a.perms(add("folder:board", "blocked", "user:eve"))
assert a.sees("eve", "d")
say(b.cli("import", write("export.csv", a.cli("export").stdout)).text)
finish(not b.sees("eve", "d"), f"eve reads in the second cluster: {b.sees('eve', 'd')}")
