"""Promise 2, S6 ("Nothing that the user may not see changes a score"). Ana's documents with the word "alpha" are
revoked one by one while she searches, and her shard is slowed a little. Some answers, without `partial`, list n such
documents but have exactly the scores of a state with more: documents that are revoked at the answer's own snapshot set
the weights. CONTROL=1 searches between the revocations.
"""

import os
import signal
import threading
import time

from lib import Cluster, add, doc, finish, port, remove

c = Cluster(port(32420), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
N = 28
grants = [(f"doc:a{i}", "viewer", "user:ana") for i in range(N)]
v = c.put(doc("x", "beta report"), *[doc(f"a{i}", "alpha report") for i in range(N)])["token"]
c.perms(add("doc:x", "viewer", "user:ana"))


def reset():
    c.search("ana", "alpha beta", v, c.perms(*[add(*g) for g in grants])["token"], wait=True)


def look():
    r = c.search("ana", "alpha beta", limit=100, check=False)
    hits = r.get("results", [])
    return (
        None
        if r.get("partial") or not hits
        else (len(hits) - 1, next(h["score"] for h in hits if h["documentId"] == "x"))
    )


reset()
quiet = {}
for g in grants:
    n, score = look()
    quiet[n] = score
    c.perms(remove(*g))
quiet[0] = look()[1]
states = {score: n for n, score in quiet.items()}
assert len(states) > N / 2, quiet
seen, end = [], time.time() + 40


def wrong():
    return [(n, states.get(score)) for n, score in seen if score != quiet[n]]


def ask():
    while busy:
        seen.append(x) if (x := look()) else None


def slow():
    while busy:
        c.procs["index-0-0"].send_signal(signal.SIGSTOP)
        time.sleep(0.008)
        c.resume("index-0-0")
        time.sleep(0.0005)


while time.time() < end and len(wrong()) < 5:
    reset()
    busy = not os.environ.get("CONTROL")
    threads = [threading.Thread(target=f) for f in (ask, ask, slow)]
    for x in threads:
        x.start()
    for g in grants:
        c.perms(remove(*g))
        time.sleep(0.002) if busy else seen.append(look())
    busy = False
    for x in threads:
        x.join()
finish(
    wrong(),
    f"{len(wrong())} of {len(seen)} answers had other scores; (documents listed, documents weighed): {wrong()[:6]}",
)
