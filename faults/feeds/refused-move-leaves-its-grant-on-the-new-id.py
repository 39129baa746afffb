"""A feed renames a document while the index is down, and its put is refused. The rename is never sent again, and the
document stays where it was. Later another feed puts an unrelated document under the id that was never taken, with no
permissions yet. Everyone who may see the first document's folder is served it.

Promises: "A document with no grant is visible to nobody"; a request is all or nothing (reference/api.md); a move
only closes (design/moves.md).

Cause: gateway/write/moves.go carryRestrictions writes the placed copy, which gives the new id the old one's parent,
before the put is staged. Nothing takes that back when the put fails.

CONTROL=1 leaves out the put that fails.
"""

import os
import time

from lib import Cluster, add, doc, finish, port, say, within_limits

c = Cluster(port(7400), "--shards", "1", "--gateways", "1")


def load(line, source):
    return c.call("DocumentService/PutDocuments", {"documents": [line], "load": {"source": source}}, check=False)


c.call(
    "PermissionService/WritePermissions",
    {
        "changes": [add("folder:notices", "viewer", "user:ana"), add("doc:draft-9", "parent", "folder:notices")],
        "source": "dms",
    },
)
within_limits(load(doc("draft-9", "The canteen closes at three."), "dms"))
if not os.environ.get("CONTROL"):
    down = c.names("index")[:2]
    c.kill(*down)
    say(
        "the move:",
        load(
            doc("2024-118", "The canteen closes at three.", moved_from=["draft-9"], moved_at="2024-05-01T02:00:00Z"),
            "dms",
        ).get("code"),
    )
    c.start(*down)
    c.healthy()
    time.sleep(2)
if not c.sees("ana", "draft-9"):
    finish(False, "the move has happened")

put = load(doc("2024-118", "Mr Kowalski is to be dismissed for fraud."), "hr")
within_limits(put)
found = c.texts("ana", "Kowalski", put["token"], wait=True)
finish(bool(found), f"nobody has granted the second document, and ana finds {found}")
