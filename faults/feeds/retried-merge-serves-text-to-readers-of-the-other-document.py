"""A feed merges a privileged note into a claim while the index is down, and its put is refused as `unavailable`. Both
documents stay as they were. A contractor is then given the claim, which doesn't have the note's text. The feed
repeats its put, and the contractor is served the privileged text, which he never could read. With no failed attempt,
the same put takes the claim from him, and lists that as a guess.

Promise 9 (repeating a command and recovering from a fault grant nothing), and reference/feeds.md: "An id that has
had a document loses the readers that the old one lacks".

Cause: gateway/write/moves.go carryRestrictions writes to the permission store before the put is staged. There
store/permissions/forward_named.go noteNamedMoves records the move as heard, so at the repeat isArrival is false, and
no readers are compared.

CONTROL=1 leaves out the attempt that fails.
"""

import os
import time

from lib import Cluster, add, doc, finish, port, say, within_limits

c = Cluster(port(7400), "--shards", "1", "--gateways", "1")
CLAIM, NOTE = "Water entered the cellar in March.", "Counsel thinks that we will lose at trial."


def feed(*rows):
    return c.call("PermissionService/WritePermissions", {"changes": list(rows), "source": "dms"})


def load(*lines, **more):
    return c.call(
        "DocumentService/PutDocuments", {"documents": list(lines), "load": {"source": "dms"}, **more}, check=False
    )


feed(add("doc:note-4", "viewer", "user:lee"), add("doc:claim-17", "viewer", "user:lee"))
within_limits(load(doc("note-4", NOTE), doc("claim-17", CLAIM)))


def merge():
    return load(
        doc("claim-17", CLAIM, NOTE, moved_from=["note-4", "claim-17"], moved_at="2024-05-01T02:00:00Z"),
        request_id="night-12",
    )


if not os.environ.get("CONTROL"):
    down = c.names("index")[:2]
    c.kill(*down)
    say("the merge, while two of the shard's replicas are down:", merge().get("code"))
    c.start(*down)
    c.healthy()
    time.sleep(2)
if not c.sees("lee", "note-4"):
    finish(False, "the first attempt has ended the old id")

c.perms(add("doc:claim-17", "viewer", "user:con"))


def texts():
    return [chunk.get("text") for chunk in c.get("con", "claim-17").get("document", {}).get("chunks", [])]


assert NOTE not in texts() and not c.sees("con", "note-4")
within_limits(merge())
finish(NOTE in texts(), f"after the merge, the contractor reads {texts()}")
