"""A folder has 2,000 viewers, and one of them is revoked. A feed moves 2,000 documents out of it, one at a time, while
another viewer joins before each. Every gateway then holds hundreds of megabytes more, for good: also after a
restart, and after the revocation's departure is lifted.

Promise: the brief's reorganizations, at 500 changes a second, on gateways of a fixed size
(docs/reference/limiting-access.md gives no such cost). Cause: each move freezes the whole list of viewers under its
hash (internal/store/permissions/departures_freeze.go, viewersOf), so one more viewer makes a whole new record. None
is ever deleted, and each gateway keeps them all decoded (internal/consistency/mirror/departures.go, Frozen).
CONTROL=1 revokes nobody.
"""

import os
import re
import urllib.request

from lib import Cluster, add, doc, finish, port

c, N = Cluster(port(13100), "--shards", "1", "--replicas", "1", "--gateways", "1"), 2000
feed = c.cli("key", "create", "--scope", "permissions", "feed").stdout.strip()
c.perms(
    *[
        x
        for i in range(N)
        for x in (add("folder:claims", "viewer", f"user:u{i}"), add(f"doc:d{i}", "parent", "folder:claims"))
    ],
    add("folder:closed", "viewer", "user:u5"),
)
c.put(*[doc(f"d{i}", "flood claim") for i in range(N)])


def megabytes():
    c.healthy("120s")
    assert c.sees("u5", "d1")
    heap = (
        urllib.request.urlopen(f"http://{c.nodes['gateway-0']['metrics_addr']}/debug/pprof/heap?debug=1&gc=1")
        .read()
        .decode()
    )
    return int(re.search(r"# HeapAlloc = (\d+)", heap)[1]) >> 20


if not os.environ.get("CONTROL"):
    c.cli("revoke", "folder:claims", "viewer", "user:u1")
before = megabytes()
for i in range(N):
    c.perms(add("folder:claims", "viewer", f"user:new{i}"), key=feed)
    c.perms(add(f"doc:d{i}", "parent", "folder:closed"), key=feed)
after = megabytes()
if not os.environ.get("CONTROL"):
    c.cli("lift", "folder:claims", "departure", "user:u1")
c.stop("gateway-0")
c.start("gateway-0")
restarted = megabytes()
finish(
    restarted > before + 150,
    f"the gateway's live heap was {before} MiB, {after} MiB after {N} moves, and {restarted} MiB after a lift and a restart",
)
