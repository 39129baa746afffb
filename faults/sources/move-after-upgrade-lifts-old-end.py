"""After an upgrade from 0.3.0 and finalize, a feed's move lifts an end that 0.3.0 stored (I1, limiting-access.md).

The document went to a staging folder under 0.3.0, and goes on now.

CONTROL=1 has the new release throughout. PREVIOUS is 0.3.0.
"""

import os

import lib
from lib import PICKET, Cluster, add, doc, finish, port, write

NEW, HOW = PICKET, os.environ.get("HOW", "staged")
if not os.environ.get("CONTROL"):
    lib.PICKET = os.environ["PREVIOUS"]
c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def sync(source, rows):
    c.cli("sync", "--source", source, write("acl.csv", "\n".join(["object,relation,subject,until", *rows, ""])))


END, OPEN = "folder:sub,viewer,user:carl,2020-01-01", "folder:open,viewer,user:carl,"


def put_in(what, folder):
    return f"{what},parent,folder:{folder},"


IN_SUB = put_in("doc:a", "sub")
*before, after = {
    "inside": [[put_in("folder:job", f), put_in("folder:sub", "job"), IN_SUB, END] for f in ("live", "open")],
    "outlasted": [[END, IN_SUB], [IN_SUB], [put_in("folder:sub", "open"), IN_SUB]],
    "staged": [[put_in("doc:a", f), END] for f in ("sub", "staging", "open")],
}[HOW]
if HOW == "inside":
    sync("bulk", [f"doc:x{i},viewer,user:ana," for i in range(60000)])
for rows in before:
    sync("hr", rows + [OPEN])
c.put(doc("a", "The reserve is nine hundred."))
c.stop(*c.nodes)
lib.PICKET = NEW
c.start(*c.nodes)
c.healthy()
c.cli("upgrade", "finalize")
assert not c.sees("carl", "a")
sync("hr", after + [OPEN])
for i in range(10):
    c.perms(add("doc:other", "viewer", f"user:u{i}"))
finish(c.sees("carl", "a"), f"the ended viewer reads: {c.sees('carl', 'a')}")
