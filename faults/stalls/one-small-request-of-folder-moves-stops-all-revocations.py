"""A feed moves 400 claim folders in one request of 35 KB. Each has 500 documents with a viewer whose access ends on a
date. The permission store works on it for over ten seconds and applies nothing else, so other keys' revocations are
refused. The request is past a limit and does nothing, but its caller is first told that the store has no majority.

Promise: "No flood holds up a revocation" (docs/architecture.md#overload); a request past a limit is refused, and
does nothing. Cause: internal/store/permissions/departures_moves.go, departInside, freezes a departure for up to
5,000 things in each folder, in the one thread that applies writes. Passing the request's bound of 20,000 (keep.go,
countWall) doesn't end that work (departures.go, finish), and a request of up to 64 KiB is not rehearsed. CONTROL=1
gives those viewers no end.
"""

import os
import threading
import time

from lib import Cluster, add, doc, finish, port, rel, remove

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:8])
c, FOLDERS = Cluster(port(13000), "--shards", "1", "--replicas", "1", "--gateways", "1"), 400
feed, hr = [c.cli("key", "create", "--scope", "permissions", n).stdout.strip() for n in ("feed", "hr")]
end = (
    {}
    if os.environ.get("CONTROL")
    else {"until": time.strftime("%Y-%m-%dT00:00:00Z", time.gmtime(time.time() + 400 * 86400))}
)
c.put(doc("memo", "canteen menu"))
c.perms(
    *[add("doc:memo", "viewer", f"user:u{i}") for i in range(400)],
    *[add(f"folder:c{f}", "parent", "folder:open") for f in range(FOLDERS)],
)
for at in range(0, FOLDERS, 10):
    c.perms(
        *[
            x
            for f in range(at, at + 10)
            for i in range(500)
            for x in (
                add(f"doc:c{f}-{i}", "parent", f"folder:c{f}"),
                {"add": {**rel(f"doc:c{f}-{i}", "viewer", f"user:adjuster{f}"), **end}},
            )
        ]
    )
c.healthy()
waits, done = [], threading.Event()


def revoke():
    for i in range(400):
        began = time.time()
        reply = c.perms(remove("doc:memo", "viewer", f"user:u{i}"), key=hr, check=False)
        waits.append((time.time() - began, reply.get("code", "ok")))
        if done.is_set() and "code" not in reply:
            return
        time.sleep(0.1)


other = threading.Thread(target=revoke)
other.start()
time.sleep(1)
began = time.time()
reply = c.perms(
    *[add(f"folder:c{f}", "parent", "folder:closed") for f in range(FOLDERS)], key=feed, check=False, timeout=120
)
done.set()
other.join()
finish(
    max(waits)[0] > 3,
    f"revocations went on after {time.time() - began:.1f} s. The slowest took {max(waits)[0]:.1f} s, and {sum(code != 'ok' for _, code in waits)} were refused. "
    f"The moves got: {reply.get('code', 'ok')} {reply.get('message', '')[:90]}",
)
