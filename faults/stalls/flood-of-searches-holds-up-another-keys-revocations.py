"""One key keeps 100 searches under way, and an application makes ten a second. A third key, which never searches, then
sends 20,000 revocations in forty requests. They take ten seconds, the last are refused as overload, and those users
go on reading. The permission store is idle meanwhile. Without the flood all are saved in about a second.

Promise: "No flood holds up a revocation" (docs/architecture.md#overload, docs/reference/overload.md). Cause:
internal/gateway/lanes/lanes.go, Regulate, hands the Changes lane to the regulator of searches. A writer whose
requests queue counts as heavy (base/admission/heavy.go, isHeavy), and is cut to its least share for as long as
searches are slow, whoever slows them (share.go, adjust). It then has one request at a time, and rests for ten times
as long as each took (lane.go, rest), until the lane's timeout refuses the others. CONTROL=1 leaves out the flood. It
needs four cores.
"""

import http.client
import json
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster, add, doc, finish, port, remove

cores = sorted(os.sched_getaffinity(0))
assert len(cores) >= 4, "it needs four cores"
c = Cluster(port(12500), "--shards", "4", "--replicas", "1", "--gateways", "1", start=False)
os.sched_setaffinity(0, cores[:1])
c.start(*c.names("index"))  # so the flood takes no processor from the stores
os.sched_setaffinity(0, cores[1:8])
c.start(*[n for n in c.nodes if n not in c.processes])
c.healthy()
r = random.Random(1)
c.perms(add("folder:f", "viewer", "group:all"), *[add("group:all", "member", f"user:u{u}") for u in range(2000)])
for at in range(0, 4000, 200):
    ids = [f"d{i}" for i in range(at, at + 200)]
    c.perms(*[add("doc:" + i, "parent", "folder:f") for i in ids])
    c.put(*[doc(i, *[" ".join(f"w{r.randrange(2000)}x" for _ in range(12)) for _ in range(25)]) for i in ids])
batches = [[(f"doc:d{i}", "viewer", f"user:leaver{b}") for i in range(500)] for b in range(40)]
for batch in batches:
    c.perms(*[add(*row) for row in batch])
flood, app, hr = [
    c.cli("key", "create", "--scope", s, n).stdout.strip()
    for n, s in [("flood", "search"), ("app", "search"), ("hr", "permissions")]
]
c.healthy()
done, others = threading.Event(), []


def search(key, pause):
    conn = http.client.HTTPConnection(c.nodes["gateway-0"]["url"].split("//")[1], timeout=30)
    while not done.wait(pause):
        body = json.dumps({"user": f"u{r.randrange(2000)}", "text": f"w{r.randrange(2000)}x w{r.randrange(2000)}x"})
        conn.request(
            "POST",
            "/picket.v1.SearchService/Search",
            body,
            {"Authorization": "Bearer " + key, "Content-Type": "application/json"},
        )
        conn.getresponse().read()


def probe():  # the admin key's writes show that the store has room
    while not done.wait(0.2):
        began = time.time()
        c.perms(remove("doc:d1", "viewer", "user:leaver0"), check=False)
        others.append(time.time() - began)


def revoke(batch):
    began = time.time()
    reply = c.perms(*[remove(*row) for row in batch], key=hr, check=False)
    return time.time() - began, reply.get("code")


def start(target, *args):
    threading.Thread(target=target, args=args, daemon=True).start()


start(search, app, 0.1)
time.sleep(3)
for _ in range(0 if os.environ.get("CONTROL") else 100):
    start(search, flood, 0)
time.sleep(4)
start(probe)
time.sleep(0.3)
out = list(ThreadPoolExecutor(40).map(revoke, batches))
done.set()
slowest, refused = max(took for took, _ in out), [b for b, (_, code) in enumerate(out) if code]
finish(
    slowest > 6,
    f"the slowest of 40 requests took {slowest:.1f} s, {len(refused)} were refused {set(code for _, code in out if code) or ''}, and "
    f"{sum(c.sees(f'leaver{b}', 'd7') for b in refused)} leavers still read; another key's write took {sorted(others)[len(others) // 2]:.3f} s at the median",
)
