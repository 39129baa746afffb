"""No fault. Each of 700,000 privileged documents has a wall against group:contractors. An agency's contract ends, and a
feed removes that ONE nested group from contractors: the brief's first hard case. The permission store applies
nothing else for over 20 s, and other keys' revocations are refused as NO_MAJORITY. Then the removal is REFUSED, as
past 128 MiB: "send it in smaller parts". It has one change, so the feed can never revoke it, and the agency reads
on. With WALLS=400000 the stall is the same, and the removal succeeds in the end.

Promise: C8 (removing a nested group holds at once) and L1 (nothing holds up a revocation). Cause:
internal/store/permissions/keep_membership.go, keepWallsAgainst: "a group always gets copies", a wall and a pin for
each document, where a user gets one kept membership. keep.go, countWall, has no bound for one leaver, and a request
of one change is not rehearsed. The store's bound on a write's bytes then rejects it, after all the work. K83 admits
190 ms for a group's leaving, and docs/reference/api.md says that only millions of retracted chunks reach 128 MiB.
CONTROL=1 has one user leave instead. WALLS sets the size.
"""

import os
import threading
import time

from lib import Cluster, add, doc, finish, port, remove

WALLS, member = int(os.environ.get("WALLS", 700000)), "user:ana" if os.environ.get("CONTROL") else "group:agency"
c = Cluster(port(13500), "--shards", "1", "--replicas", "1", "--gateways", "1")
feed, hr = [c.cli("key", "create", "--scope", "permissions", n).stdout.strip() for n in ("feed", "hr")]
c.put(doc("memo", "canteen menu"), doc("claim", "flood claim"))
c.perms(
    *[add("doc:memo", "viewer", f"user:m{i}") for i in range(1000)],
    add("group:agency", "member", "user:bob"),
    add("group:contractors", "member", member),
    add("doc:claim", "viewer", "group:contractors"),
)
for at in range(0, WALLS, 10000):
    c.call(
        "PermissionService/WritePermissions",
        {
            "allow_unknown": True,
            "changes": [
                add(f"doc:legal/privileged/2026/matter-{i:07}/advice.docx", "blocked", "group:contractors")
                for i in range(at, at + 10000)
            ],
        },
    )
user = "ana" if os.environ.get("CONTROL") else "bob"
c.healthy()
assert c.sees(user, "claim")
waits, done = [], threading.Event()


def revoke():
    for i in range(1000):
        began = time.time()
        reply = c.perms(remove("doc:memo", "viewer", f"user:m{i}"), key=hr, check=False)
        waits.append((time.time() - began, reply.get("code", "ok")))
        if done.is_set() and "code" not in reply:
            return
        time.sleep(0.1)


other = threading.Thread(target=revoke)
other.start()
time.sleep(1)
began = time.time()
body = {"changes": [remove("group:contractors", "member", member)], "request_id": "contract-ends"}
while (reply := c.call("PermissionService/WritePermissions", body, key=feed, check=False, timeout=120)).get(
    "code"
) == "unavailable" and time.time() - began < 120:
    pass
done.set()
other.join()
served = "document" in c.get(user, "claim")
finish(
    max(waits)[0] > 3 or served,
    f"the leaver {'STILL reads' if served else 'is out'}; the slowest other revocation took {max(waits)[0]:.1f} s, and {sum(code != 'ok' for _, code in waits)} were refused. "
    f"The removal got: {reply.get('code', 'ok')} {reply.get('message', '')[:140]}",
)
