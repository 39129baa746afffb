"""A folder is shared with 30,000 users by name, and one of them is revoked. A feed then moves documents out of it, one
to a request, a hundred a second. Each move now takes the permission store about 60 ms, where it took 1. So most
moves are refused, and another key's revocations wait for seconds.

Promise: the brief's 500 permission changes a second during a reorganization, and "no flood holds up a revocation"
(docs/reference/overload.md). Cause: a move from a path with a revocation takes a departure
(internal/store/permissions/departures_freeze.go, viewersOf and freezeExclusions), for which every request reads,
encodes and hashes all of the folder's viewers again, in the one thread that applies writes. The request is too small
to be rehearsed, and the gateway counts it by its bytes. HOW=leavers has 1,000 viewers, and revokes 300 who are each
in 50 groups, which every move looks up again too. CONTROL=1 revokes nobody from that folder.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster, add, doc, finish, port, remove

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:8])
c, VIEWERS = (
    Cluster(port(12900), "--shards", "1", "--replicas", "1", "--gateways", "1"),
    int(os.environ.get("VIEWERS", 1000 if os.environ.get("HOW") else 30000)),
)
feed, hr = [c.cli("key", "create", "--scope", "permissions", n).stdout.strip() for n in ("feed", "hr")]
for at in range(0, VIEWERS, 1000):
    c.perms(*[add("folder:claims", "viewer", f"user:u{i}") for i in range(at, at + 1000)])
c.perms(
    *[add(f"doc:d{i}", "parent", "folder:claims") for i in range(2000)],
    add("folder:closed", "viewer", "user:u5"),
    *[add("doc:memo", "viewer", f"user:u{i}") for i in range(100)],
)
c.put(doc("memo", "canteen menu"), *[doc(f"d{i}", "flood claim") for i in range(2000)])
leavers = range(300 if os.environ.get("HOW") == "leavers" else 1)
if len(leavers) > 1:
    c.perms(
        *[add(f"group:g{g}", "member", "group:staff") for g in range(50)],
        *[add("group:staff", "member", f"user:u{i}") for i in leavers],
    )
if not os.environ.get("CONTROL"):
    c.perms(*[remove("folder:claims", "viewer", f"user:u{i}") for i in leavers])
c.healthy()


def offer(rate, key, change):
    def timed(i):
        began = time.time()
        reply = c.perms(change(i), key=key, check=False)
        return time.time() - began, reply.get("code")

    with ThreadPoolExecutor(1200) as pool:
        calls = [time.sleep(1 / rate) or pool.submit(timed, i) for i in range(rate * 15)]
    out = [call.result() for call in calls]
    took, codes = sorted(t for t, _ in out), [code for _, code in out if code]
    return (
        took[len(took) // 2],
        f"{took[len(took) // 2]:.3f} s at the median (worst {took[-1]:.1f}), {len(codes)} of {len(out)} refused {set(codes) or ''}",
    )


moves, revocations = ThreadPoolExecutor(2).map(
    lambda a: offer(*a),
    [
        (100, feed, lambda i: add(f"doc:d{i}", "parent", "folder:closed")),
        (5, hr, lambda i: remove("doc:memo", "viewer", f"user:u{i}")),
    ],
)
finish(revocations[0] > 1, f"unrelated revocations took {revocations[1]}; moves took {moves[1]}")
