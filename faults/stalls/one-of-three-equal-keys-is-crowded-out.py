"""Three applications send the same searches with their own keys, each with 100 under way, and a fourth makes a few. One
of the three gets a seventh of what another does, and about half of its searches are refused after two seconds, while
the other is never refused. That lasts.

Promise: "Each credential gets a fair share" (docs/architecture.md#overload), and only those with more than an equal
part are refused (docs/reference/overload.md). Cause: internal/base/admission/heavy.go, isHeavy, takes whichever
began to queue first for the flood, and share.go, adjust, cuts it to its least share while searches are slow, which
keeps it queueing. The other's share grows with its demand. Nothing compares what they get. CONTROL=1 gives the three
one key. It needs four cores.
"""

import collections
import http.client
import json
import os
import random
import threading
import time

from lib import Cluster, add, doc, finish, port, say

cores = sorted(os.sched_getaffinity(0))
assert len(cores) >= 4, "it needs four cores"
c = Cluster(port(12700), "--shards", "4", "--replicas", "1", "--gateways", "1", start=False)
os.sched_setaffinity(0, cores[:1])
c.start(*c.names("index"))
os.sched_setaffinity(0, cores[1:8])
c.start(*[n for n in c.nodes if n not in c.processes])
c.healthy()
r, CONTROL = random.Random(1), os.environ.get("CONTROL")
c.perms(add("folder:f", "viewer", "group:all"), *[add("group:all", "member", f"user:u{u}") for u in range(2000)])
for at in range(0, 4000, 200):
    ids = [f"d{i}" for i in range(at, at + 200)]
    c.perms(*[add("doc:" + i, "parent", "folder:f") for i in ids])
    c.put(*[doc(i, *[" ".join(f"w{r.randrange(2000)}x" for _ in range(12)) for _ in range(25)]) for i in ids])
busy = ["claims", "legal", "portal"]
keys = {n: c.cli("key", "create", "--scope", "search", n).stdout.strip() for n in busy + ["console"]}
if CONTROL:
    keys["legal"] = keys["portal"] = keys["claims"]
c.healthy()
done, seen = threading.Event(), []


def search(name, pause):
    conn = http.client.HTTPConnection(c.nodes["gateway-0"]["url"].split("//")[1], timeout=30)
    while not done.wait(pause):
        body = json.dumps({"user": f"u{r.randrange(2000)}", "text": f"w{r.randrange(2000)}x w{r.randrange(2000)}x"})
        conn.request(
            "POST",
            "/picket.v1.SearchService/Search",
            body,
            {"Authorization": "Bearer " + keys[name], "Content-Type": "application/json"},
        )
        reply = conn.getresponse()
        reply.read()
        seen.append((name, reply.status))


def start(*args):
    threading.Thread(target=search, args=args, daemon=True).start()


for _ in range(10):
    start("console", 0.1)
time.sleep(2)
for i in range(300):
    start(busy[i % len(busy)], 0)
time.sleep(4)
spans = []
for _ in range(3):
    seen.clear()
    time.sleep(8)
    n = collections.Counter(seen[:])
    spans.append(
        (
            max(n[k, 200] for k in busy) / max(1, min(n[k, 200] for k in busy)),
            ", ".join(f"{k} {n[k, 200]} answered and {n[k, 429]} refused" for k in busy),
        )
    )
    say(spans[-1][1])
done.set()
ratio, text = sorted(spans)[1]
finish(ratio > 4, f"in the median of three spans of 8 s, one got {ratio:.1f} times as much as another: {text}")
