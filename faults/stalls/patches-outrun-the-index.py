"""No fault. One feed patches a status on 3,000 documents of 120 chunks, 100 to a request and one request after another.
None is made to wait, and the shard falls tens of seconds behind. Searches by words of those who may see the
documents take 2 s and are `partial`, and another key's new documents are found late. Putting the same documents
again is paced.

Promise: L3, and docs/reference/overload.md: "Puts and patches go at the pace of the index ... a credential may have
a second's worth under way". Cause: gateway/write/pacing.go, sizeOf, counts a patch by the bytes of its REQUEST, and
inflow.go always lets a MiB of those be under way (leastRate). That is some 15,000 patches, though the shard rebuilds
every chunk of each patched document, as for a put. CONTROL=1 sends the same changes as puts, 10 documents to a
request, for 45 s.
"""

import os
import random
import threading
import time

from lib import Cluster, add, doc, finish, port, say

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:5])
DOCS, CHUNKS, r = int(os.environ.get("DOCS", 3000)), 120, random.Random(1)
words = ["".join(r.choice("bcdfghklmnprstvw") + r.choice("aeiou") for _ in range(3)) for _ in range(20000)]
sentences = [" ".join(r.choices(words, k=14)).capitalize() + "." for _ in range(50000)]


def policy(i, status):
    rr = random.Random(i)
    return doc(f"p{i}", *[" ".join(rr.choices(sentences, k=10)) for _ in range(CHUNKS)], metadata={"status": status})


c = Cluster(port(13600), "--shards", "1", "--replicas", "1", "--gateways", "1")
app, feed, cms = [
    c.cli("key", "create", "--scope", s, n).stdout.strip()
    for n, s in [("app", "search"), ("feed", "documents"), ("cms", "documents")]
]
c.perms(
    add("folder:policies", "viewer", "user:ana"),
    *[add(f"doc:p{i}", "parent", "folder:policies") for i in range(DOCS)],
    *[add(f"doc:menu{i}", "viewer", "user:bob") for i in range(100)],
)
for at in range(0, DOCS, 100):
    token = c.put(*[policy(i, "open") for i in range(at, at + 100)], timeout=120)["token"]
while "code" in c.search("ana", words[0], token, wait=True, check=False):
    pass
time.sleep(5)
c.healthy()
assert not c.search("ana", words[0]).get("partial")
began, written, found, answers, done = time.time(), {}, {}, {"ana": [], "bob": []}, threading.Event()


def change():
    for at in range(0, DOCS, 10 if os.environ.get("CONTROL") else 100):
        if not os.environ.get("CONTROL"):
            c.call(
                "DocumentService/PatchDocuments",
                {"patches": [{"document_id": f"p{i}", "metadata": {"status": "closed"}} for i in range(at, at + 100)]},
                key=feed,
            )
        elif time.time() - began < 45:
            c.put(*[policy(i, "closed") for i in range(at, at + 10)], key=feed)
    say(f"the feed ended after {time.time() - began:.0f} s")


def put_menus():
    for i in range(100):
        if time.time() - began < 30 and "code" not in c.put(doc(f"menu{i}", "canteen menu"), key=cms, check=False):
            written[f"menu{i}"] = time.time()
            time.sleep(1)


def ask():
    while not done.wait(0.25):
        at = time.time()
        reply = c.search("ana", r.choice(words), key=app)
        answers["ana"].append((time.time() - at, bool(reply.get("partial"))))


threads = [threading.Thread(target=f) for f in (ask, change, put_menus)]
[t.start() for t in threads]
while (any(t.is_alive() for t in threads[1:]) or len(found) < len(written)) and time.time() - began < 200:
    reply = c.search("bob", "canteen", limit=100, key=app)
    answers["bob"].append(bool(reply.get("partial")))
    time.sleep(0.25)
    for hit in reply.get("results", []):
        if hit["documentId"] in written:
            found.setdefault(hit["documentId"], time.time())
done.set()
[t.join() for t in threads]
late = max(found.get(id, time.time()) - at for id, at in written.items())
ana = sorted(answers["ana"])
finish(
    late > 10,
    f"another key's new documents took up to {late:.0f} s to be found; {sum(p for _, p in ana)} of {len(ana)} searches by a reader were partial (median {ana[len(ana) // 2][0]:.2f} s), "
    f"and {sum(answers['bob'])} of {len(answers['bob'])} by a user who sees none of them",
)
