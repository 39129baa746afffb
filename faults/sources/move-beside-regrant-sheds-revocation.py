"""Ben was revoked from a document. One sync moves it to a folder that he views, and gives him the old folder, which
he lost before the document came there. He reads it, if another file with a revocation has ever left that folder.

Cause: noteNewcomer returns before it notes a first viewer, for any viewer with an entry in the folder's count, and
that entry says that he was there before. CONTROL=1 leaves the other file where it is.
"""

import os

from lib import Cluster, doc, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
ROWS = ["doc:d,viewer,user:ben", "doc:e,viewer,user:cy", "folder:team,viewer,user:ana"]
ROWS += ["folder:open,viewer,user:ben", "folder:open,viewer,user:cy"]
BEN, HERE = "folder:team,viewer,user:ben", "doc:e,parent,folder:team"
OTHER = HERE if os.environ.get("CONTROL") else "doc:e,parent,folder:open"


def sync(*more):
    rows = ["object,relation,subject", *more, *ROWS, ""]
    c.cli("sync", "--source", "hr", "--as-of", "now", write("acl.csv", "\n".join(rows)))


sync(HERE, BEN)
c.put(doc("e", "Cy is to be promoted."))
c.cli("revoke", "doc:e", "viewer", "user:cy")
sync(OTHER, BEN)
sync(OTHER)
sync(OTHER, "doc:d,parent,folder:team")
c.put(doc("d", "Ben is to be dismissed."))
c.cli("revoke", "doc:d", "viewer", "user:ben")
assert not c.sees("ben", "d")
sync(OTHER, "doc:d,parent,folder:open", BEN)
finish(c.sees("ben", "d"), f"ben reads the document that he was revoked from: {c.sees('ben', 'd')}")
