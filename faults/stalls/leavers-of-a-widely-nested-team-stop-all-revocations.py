"""No fault, and no wall anywhere. The claims department is a member of 10,000 groups, one for each claim's site. A feed
takes 600 people out of it, in one request of 50 KB. The permission store applies nothing else for over ten seconds:
another key's revocations are refused as NO_MAJORITY, and so is the feed. With HOW=singly, 3,000 groups and one
leaver a request at the brief's 500 a second, revocations wait seconds. (1,500 groups held 200 a second.) With
HOW=deep the groups are one chain, closed into a cycle.

Promise: L1 (no flood holds up a revocation), and the brief's 500 permission changes a second in a reorganization.
Cause: internal/store/permissions/keep.go, changeMembership. For EACH leaver it walks all the groups above the one
that is left, sorts them, and asks the disk for each whether it has walls (walls.countAgainst), 3 to 10 us a group,
in the one thread that applies writes. The next leaver of the same group shares nothing of that, the work counts
towards no bound, and a request of up to 64 KiB or 1,000 removals is neither bulk nor rehearsed. CONTROL=1 grants the
department each claim's folder directly, and nests it nowhere.
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster, add, doc, finish, port, remove

HOW = os.environ.get("HOW")
GROUPS = 3000 if HOW == "singly" else 10000
c = Cluster(port(13200), "--shards", "1", "--replicas", "1", "--gateways", "1")
feed, hr = [c.cli("key", "create", "--scope", "permissions", n).stdout.strip() for n in ("feed", "hr")]
c.put(doc("memo", "canteen menu"))
c.perms(
    *[add("doc:memo", "viewer", f"user:m{i}") for i in range(1000)],
    *[add("group:claims", "member", f"user:u{i}") for i in range(3000)],
)
c.perms(*[add(f"folder:c{i}", "viewer", f"group:site{i}") for i in range(GROUPS)])
if os.environ.get("CONTROL"):
    c.perms(*[add(f"folder:c{i}", "viewer", "group:claims") for i in range(GROUPS)])
elif HOW == "deep":
    c.perms(add("group:site0", "member", "group:claims"))
    c.perms(*[add(f"group:site{(i + 1) % GROUPS}", "member", f"group:site{i}") for i in range(GROUPS)])
else:
    c.perms(*[add(f"group:site{i}", "member", "group:claims") for i in range(GROUPS)])
c.healthy()
waits, done = [], threading.Event()


def revoke():
    for i in range(1000):
        began = time.time()
        reply = c.perms(remove("doc:memo", "viewer", f"user:m{i}"), key=hr, check=False)
        waits.append((time.time() - began, reply.get("code", "ok")))
        if done.is_set() and "code" not in reply:
            return
        time.sleep(0.1)


def leave(*users):
    return c.perms(
        *[remove("group:claims", "member", f"user:u{i}") for i in users], key=feed, check=False, timeout=120
    ).get("code", "ok")


other = threading.Thread(target=revoke)
other.start()
time.sleep(1)
began = time.time()
if HOW == "singly":
    with ThreadPoolExecutor(500) as pool:
        codes = [f.result() for f in [time.sleep(1 / 500) or pool.submit(leave, i) for i in range(2500)]]
else:
    codes = [leave(*range(600))]
done.set()
other.join()
finish(
    max(waits)[0] > 3,
    f"revocations went on after {time.time() - began:.1f} s. The slowest took {max(waits)[0]:.1f} s, and {sum(code != 'ok' for _, code in waits)} were refused; "
    f"so were {sum(code != 'ok' for code in codes)} of the feed's {len(codes)} requests",
)
