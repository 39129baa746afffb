"""An export doesn't say that a feed has agreed to a person's removal of a parent, so the cluster that loads it holds back that feed's next row.
If a person then files the document there too, the feed's later move to a closed folder is held back only in that cluster, and the old folder's viewers still read.

Cause: an export's revocation holds back every feed. CONTROL=1 has the feed agree in both clusters.
"""

import os

from lib import Cluster, add, doc, finish, port, remove, write


def as_feed(cluster, change):
    cluster.call("PermissionService/WritePermissions", {"changes": [change], "source": "hr", "allow_unknown": True})


small = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
old, new = Cluster(port(7400), *small), Cluster(port(7500), *small, name="new")
in_open = ("doc:memo", "parent", "folder:open")
old.perms(add("folder:open", "viewer", "user:ana"), add(*in_open))
old.perms(remove(*in_open))
as_feed(old, remove(*in_open))
new.cli("import", "--source", "moved", write("export.csv", old.cli("export").stdout))
if os.environ.get("CONTROL"):
    as_feed(new, remove(*in_open))
for c in (old, new):
    c.put(doc("memo", "The reserve is nine hundred."))
    as_feed(c, add(*in_open))
    c.perms(add(*in_open))
    as_feed(c, add("doc:memo", "parent", "folder:closed"))
assert not old.sees("ana", "memo")
finish(new.sees("ana", "memo"), f"the old folder's viewer reads in the export's cluster: {new.sees('ana', 'memo')}")
