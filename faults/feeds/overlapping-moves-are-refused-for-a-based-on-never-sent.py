"""A feed's two workers load the moves a -> b and b -> c at about the same time. One put is refused for good, as
`failed_precondition`: "based_on is too old ... read again, and decide again". It had no based_on, and has half
happened: the permission store has its first copy. The very same request, under the same request_id, then succeeds.

Promises: moves may be loaded in any order (9); the contract's table of errors; a request is all or nothing, and a
repeated request_id gets the same answer (reference/api.md). No client repeats a failed_precondition, so that move is
not loaded, and until it is, the text is served under c without a's restrictions.

Cause: gateway/write/moves.go copyRestrictions gives its second write the first one's token as based_on, whose
refusal is final, and hands that refusal to the caller.

CONTROL=1 loads the two moves one after the other.
"""

import os
import threading

from lib import Cluster, add, doc, finish, port, within_limits

c = Cluster(port(7400), "--shards", "1", "--replicas", "1")


def load(id, old, at, gw):
    line = doc(
        id,
        f"Water entered the cellar of claim {id[:-1]}.",
        **({"moved_from": [old], "moved_at": f"2024-05-0{at}T02:00:00Z"} if old else {}),
    )
    return c.call(
        "DocumentService/PutDocuments",
        {"documents": [line], "load": {"source": "dms"}, "request_id": "night-" + id},
        gw=gw,
        check=False,
    )


for n in range(400):
    a, b, z = (f"claim-{n}{letter}" for letter in "abc")
    c.call(
        "PermissionService/WritePermissions",
        {
            "changes": [add("doc:" + a, "parent", "folder:claims"), add("folder:claims", "viewer", "user:ana")],
            "source": "dms",
        },
    )
    within_limits(load(a, None, 0, 0))
    c.perms({"set_level": {"object": "doc:" + a, "level": 2}})
    moves, answers = [(b, a, 1, 0), (z, b, 2, 1)], {}
    workers = [threading.Thread(target=lambda m=m: answers.update({m: load(*m)})) for m in moves]
    for w in workers:
        w.start()
        if os.environ.get("CONTROL"):
            w.join()
    for w in workers:
        w.join()
    for m, r in answers.items():
        if r.get("code") == "failed_precondition" and "based_on" in r["message"]:
            finish(
                True, f"pair {n}: {r['code']}: {r['message']} The same request again: {load(*m).get('code', 'applied')}"
            )
finish(False, "400 pairs of moves, and none refused for a based_on")
