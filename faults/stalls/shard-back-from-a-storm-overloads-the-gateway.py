"""A shard is paused for 20 s while a chunk is retracted from 1,000 documents a second. An application makes 40 searches
a second, half of them with a filter. While the shard is away they are quick. Once it is back, the filtered ones
overload the gateway, and those without a filter take seconds or are refused too.

Promise: the brief's third hard case, and docs/reference/overload.md: one user's searches hold up nobody else's.
(docs/reference/search.md lets only a search by values wait.) Cause: internal/gateway/read/search/unchecked.go has
each filtered search fetch and compare every document whose values are in doubt, ten thousand here (consistency/gate,
CompareAll). No search keeps another's outcome, each is admitted as one plain search, and they starve the marking
that would end it. CONTROL=1 pauses nothing.
"""

import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster, add, doc, finish, port

WORDS = "flood water damage cellar roof storm claim policy insured loss fire theft marine cargo vehicle injury liability premium renewal excess".split()
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:8])
c, r = Cluster(port(12800), "--shards", "2", "--replicas", "1", "--gateways", "1"), random.Random(1)
c.perms(add("folder:f", "viewer", "group:all"), *[add("group:all", "member", f"user:u{i}") for i in range(1000)])
for at in range(0, 24000, 1000):
    c.perms(*[add(f"doc:d{i}", "parent", "folder:f") for i in range(at, at + 1000)])
    c.put(
        *[
            doc(
                f"d{i}",
                *[" ".join(r.sample(WORDS, 5)) + f" w{r.randrange(5000)}x." for _ in range(4)],
                title=f"File number {i}",
                metadata={"year": str(2000 + i % 25), "line": r.choice(WORDS)},
            )
            for i in range(at, at + 1000)
        ]
    )
app, cms = [
    c.cli("key", "create", "--scope", s, n).stdout.strip() for n, s in [("app", "search"), ("cms", "documents")]
]
c.healthy()
seen, done, pool = [], threading.Event(), ThreadPoolExecutor(500)


def search(i):
    began, more = time.time(), {"filter": {"year": "2003"}} if i % 2 and not os.environ.get("NO_FILTERS") else {}
    reply = c.call(
        "SearchService/Search", {"user": f"u{i % 1000}", "text": r.choice(WORDS), **more}, key=app, check=False
    )
    seen.append((began, i % 2, time.time() - began, "code" in reply))


def offer():
    for i in range(4000):
        if not done.wait(0.025):
            pool.submit(search, i)


def retract(at):
    c.call(
        "DocumentService/RetractDocuments",
        {"retractions": [{"document_id": f"d{i}", "chunks": [1], "expected_version": 1} for i in range(at, at + 100)]},
        key=cms,
    )


offering = threading.Thread(target=offer)
offering.start()
time.sleep(4)
paused = time.time()
if not os.environ.get("CONTROL"):
    c.pause("index-0-0")
writes = [time.sleep(0.1) or pool.submit(retract, at) for at in range(0, 20000, 100)]
c.resume("index-0-0")
back = time.time()
time.sleep(7)
done.set()
offering.join()
pool.shutdown()
[w.result() for w in writes]


def median(filtered, start, end):
    part = sorted((took, refused) for began, kind, took, refused in seen if kind == filtered and start <= began < end)
    return (
        part[len(part) // 2][0],
        f"{part[len(part) // 2][0]:.2f} s (worst {part[-1][0]:.1f}, {sum(refused for _, refused in part) / len(part):.0%} refused)",
    )


during, after = median(0, paused, back), median(0, back, back + 7)
finish(
    after[0] > max(1, 10 * during[0]),
    f"searches without a filter took {during[1]} at the median in the storm, and {after[1]} in the 7 s after it; the others {median(1, back, back + 7)[1]}",
)
