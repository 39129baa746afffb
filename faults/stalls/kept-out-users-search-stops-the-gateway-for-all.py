"""The temps lose a folder, and a feed then moves its 200,000 documents, each with its own handler, to where all staff
read. From then on each search of a temp that comes near them stops the whole gateway for most of a second. At three
such searches a second, revocations and the searches of other keys take a hundred times as long as before, for as
long as the revocation stands.

Promise: no flood of reads holds up a revocation, and no credential crowds out another (docs/reference/overload.md).
Cause: internal/consistency/mirror/departures.go, DepartedContents, judges every departure in the cluster under the
mirror's read lock, anew in each search (fanout/skip.go, NoteUnhinted). The next change waits for the write lock, and
every other search and write waits behind that. CONTROL=1 also puts a wall on each of those documents, so that the
temps see exactly the same.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster, add, doc, finish, port, remove, say

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:8])
c, N = Cluster(port(12600), "--shards", "2", "--replicas", "1", "--gateways", "1"), 200000
feed, portal, app, hr = [
    c.cli("key", "create", "--scope", s, n).stdout.strip()
    for n, s in [("feed", "permissions"), ("portal", "search"), ("app", "search"), ("hr", "permissions")]
]
c.perms(
    add("folder:public", "viewer", "group:all"),
    add("doc:memo", "parent", "folder:public"),
    *[
        x
        for g in ("temps", "handlers")
        for x in (add("folder:claims", "viewer", "group:" + g), add("group:all", "member", "group:" + g))
    ],
    *[add("group:" + g, "member", f"user:{g}{i}") for g in ("temps", "handlers") for i in range(3000)],
)
c.put(doc("memo", "canteen menu"))


def load(at):
    ids = range(at, at + 2500)
    c.perms(
        *[
            x
            for i in ids
            for x in (
                add(f"doc:d{i}", "parent", "folder:claims"),
                add(f"doc:d{i}", "viewer", f"user:handlers{i % 3000}"),
            )
        ],
        *[add(f"doc:d{i}", "blocked", "group:temps") for i in ids if os.environ.get("CONTROL")],
    )
    for _ in range(100):
        if "token" in c.put(*[doc(f"d{i}", f"flood claim w{i % 5000}x") for i in ids], check=False):
            return
        time.sleep(0.3)
    raise RuntimeError("could not load")


list(ThreadPoolExecutor(3).map(load, range(0, N, 2500)))
c.cli("revoke", "folder:claims", "viewer", "group:temps")
for at in range(0, N, 5000):
    c.perms(*[add(f"doc:d{i}", "parent", "folder:public") for i in range(at, at + 5000)], key=feed)
c.healthy("120s")
assert c.sees("handlers1", "d5") and not c.sees("temps1", "d5")


def offer(rate, call, seconds):
    def timed(i):
        began = time.time()
        reply = call(i)
        return time.time() - began, "code" in reply

    with ThreadPoolExecutor(200) as pool:
        calls = [time.sleep(1 / rate) or pool.submit(timed, i) for i in range(rate * seconds)]
    out = sorted(call.result() for call in calls)
    return out[len(out) // 2][0], out[-1][0], sum(refused for _, refused in out) / len(out)


loads = {
    "other key's searches": (10, lambda i: c.search(f"handlers{i}", "canteen", key=app, check=False)),
    "revocations": (
        10,
        lambda i: c.perms(
            remove(f"doc:d{i}", "viewer", f"user:handlers{i}")
            if i % 2
            else remove("doc:memo", "viewer", "user:temps1"),
            key=hr,
            check=False,
        ),
    ),
    "temps": (3, lambda i: c.search(f"temps{i}", "flood", key=portal, check=False)),
}


def measure(names, seconds):
    out = dict(zip(names, ThreadPoolExecutor(3).map(lambda n: offer(*loads[n], seconds), names), strict=False))
    return out, "; ".join(
        f"{n} {median:.3f} s (worst {worst:.1f}, {refused:.0%} refused)" for n, (median, worst, refused) in out.items()
    )


before, text = measure(list(loads)[:2], 4)
say("medians alone: " + text)
beside, text2 = measure(list(loads), 20)
finish(
    any(beside[n][0] > max(0.2, 15 * before[n][0]) for n in before),
    f"medians: {text2}. Alone: " + " and ".join(f"{before[n][0]:.3f} s" for n in before),
)
