"""No fault. A clause is retracted from 40,000 policies of 14 chunks, in four requests that are acknowledged within
seconds. The shard then indexes all those documents again, twice, and falls over 30 s behind. Searches by a user who
may see NONE of them are `partial` (refused with require_complete), with every node up, and another key's new
documents are not found for over 30 s. This is the brief's storm, without reissues or a paused shard.

Promise: C6 (new documents are found within 30 s), L3 (no credential crowds out another; a re-index slows itself, not
searches), and the brief's storm. Cause: a retraction's marks must be ready in 100 ms (gateway/write/versions.go,
markTimeout), so in a large or busy request most documents are left with title and values withheld until
markRetracted clears them. index/shard/versions.go, updateInPlace, takes each of those two changes of the `omission`
for a new version (shard/title.go), and rebuilds the vectors and postings of ALL the document's chunks, in the one
feed, under replica.mu. So one retracted chunk costs the shard two puts of the whole document, and unlike puts,
neither step is paced (gateway/write/pacing.go). Past 30 s, fanout/lag.go marks every answer partial. Measured: 2,000
such retractions cost the shard 6.4 s of CPU in one request, and 0.4 s in requests of ten; to load those documents
took 4.1 s. CONTROL=1 retracts the same documents whole. DOCS and CHUNKS set the size (DOCS=110 CHUNKS=5000 needs one
request of 6 KB). It takes about four minutes.
"""

import os
import random
import threading
import time

from lib import Cluster, add, doc, finish, port, say

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:5])
DOCS, CHUNKS, r = int(os.environ.get("DOCS", 40000)), int(os.environ.get("CHUNKS", 14)), random.Random(1)
words = ["".join(r.choice("bcdfghklmnprstvw") + r.choice("aeiou") for _ in range(3)) for _ in range(20000)]
sentences = [" ".join(r.choices(words, k=14)).capitalize() + "." for _ in range(50000)]
c = Cluster(port(13100), "--shards", "1", "--replicas", "1", "--gateways", "1")
app, legal, cms = [
    c.cli("key", "create", "--scope", s, n).stdout.strip()
    for n, s in [("app", "search"), ("legal", "documents"), ("cms", "documents")]
]
c.perms(
    add("folder:policies", "viewer", "user:ana"),
    add("folder:canteen", "viewer", "user:bob"),
    *[add(f"doc:menu{i}", "parent", "folder:canteen") for i in range(300)],
)
step = max(1, 14000 // CHUNKS)
for at in range(0, DOCS, step):
    ids = [f"p{i}" for i in range(at, min(DOCS, at + step))]
    c.perms(*[add("doc:" + i, "parent", "folder:policies") for i in ids])
    c.put(
        *[
            doc(
                i,
                *[" ".join(r.choices(sentences, k=10)) for _ in range(CHUNKS)],
                title=f"Schedule {i}",
                metadata={"line": "home"},
            )
            for i in ids
        ],
        timeout=120,
    )
token = c.put(doc("menu0", "canteen menu"))["token"]
while "code" in c.search("bob", "canteen", token, wait=True, check=False):
    pass
time.sleep(15)
c.healthy()
assert not c.search("bob", "canteen").get("partial")
began, some = time.time(), {} if os.environ.get("CONTROL") else {"chunks": [3], "expected_version": 1}
for at in range(0, DOCS, 10000):
    c.call(
        "DocumentService/RetractDocuments",
        {"retractions": [{"document_id": f"p{i}", **some} for i in range(at, min(DOCS, at + 10000))]},
        key=legal,
    )
say(f"acknowledged in {time.time() - began:.1f} s")
written, found, partial, asked = {}, {}, 0, 0


def put_menus():
    for i in range(1, 61):
        if "code" not in c.put(doc(f"menu{i}", "canteen menu"), key=cms, check=False):
            written[f"menu{i}"] = time.time()
        time.sleep(1)


menus = threading.Thread(target=put_menus)
menus.start()
while (menus.is_alive() or len(found) < len(written)) and time.time() - began < 200:
    reply = c.search("bob", "canteen", limit=100, key=app)
    asked += 1
    partial += bool(reply.get("partial"))
    for hit in reply.get("results", []):
        if hit["documentId"] in written:
            found.setdefault(hit["documentId"], time.time())
    time.sleep(0.25)
menus.join()
late = sorted(found.get(id, time.time()) - at for id, at in written.items())
finish(
    partial > 0 or late[-1] > 30,
    f"{partial} of {asked} searches by an unconcerned user were partial; {sum(t > 30 for t in late)} of {len(late)} new documents took over 30 s to be found (worst {late[-1]:.0f} s)",
)
