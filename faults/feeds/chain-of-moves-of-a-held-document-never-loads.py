"""A claim is under a legal hold. Its feed sends one put with the chain a -> b, b -> c, as reference/feeds.md describes.
On an idle, healthy cluster the put is refused as `unavailable`: "another write overtook it, and nothing was done ...
send it again". No other write exists, and every repeat gets the same answer, so the batch never loads and the old id
goes on serving the old text. With the header Picket-Basis, which Picket's own clients send, it is `aborted`
(STALE_BASIS) for ever. Each attempt has in fact written to the permission store.

Promises: moves may be loaded in any order, and repeated (9); a hold follows a move (reference/audit.md); a request
is all or nothing.

Cause: the store sends every put of a held document back once, to be planned again (gateway/write/keep.go addCopies).
versions.go tryPut then runs moves.go carryRestrictions a second time, on the basis of the request's arrival, and the
store finds that late for the first round's own copies. arrival.steps (OwnRevisions) is not set for them.

CONTROL=1 places no hold.
"""

import os
import time

from lib import Cluster, add, doc, finish, port, within_limits

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--gateways", "1")


def load(*lines, **more):
    return c.call(
        "DocumentService/PutDocuments", {"documents": list(lines), "load": {"source": "dms"}, **more}, check=False
    )


c.call(
    "PermissionService/WritePermissions",
    {
        "changes": [add("folder:claims", "viewer", "user:ana"), add("doc:claim-17", "parent", "folder:claims")],
        "source": "dms",
    },
)
within_limits(load(doc("claim-17", "The claim is accepted.")))
if not os.environ.get("CONTROL"):
    c.call("RetentionService/Hold", {"document_id": "claim-17", "reason": "Smith v Larkmoor"})

chain = [
    doc("CLM-17", "The claim is under review.", moved_from=["claim-17"], moved_at="2024-05-01T02:00:00Z"),
    doc("CLM-2024-17", "The claim is denied.", moved_from=["CLM-17"], moved_at="2024-05-01T03:00:00Z"),
]
for attempt in range(1, 21):
    answer = load(*chain, request_id="night-12" if attempt <= 10 else f"night-12-{attempt}")
    if answer.get("code") not in ("unavailable", "aborted"):
        within_limits(answer)
        finish(False, f"attempt {attempt} loaded the chain")
    time.sleep(0.5)
finish(True, f"20 attempts in 10 s, each {answer['code']}: {answer['message']}. ana finds {c.texts('ana', 'claim')}")
