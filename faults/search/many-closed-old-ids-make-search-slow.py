"""60,000 old ids that only their present ones close make each search of the old folder's users many times slower.

Promise B11. Cause: shards don't know present ids, so each search has to list the closed ones for them.
CONTROL=1 has the old ids in the closed folder too.
"""

import json
import os
import time

from lib import Cluster, add, doc, finish, port, write

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CONTROL = os.environ.get("CONTROL")


def feed(cluster, *lines):
    cluster.cli("import", write("feed.jsonl", "".join(json.dumps(line) + "\n" for line in lines)))


def moved(day, *origins):
    return {"moved_from": origins, "moved_at": f"2026-01-0{day}T02:00:00Z"}


c = Cluster(port(7400), *SMALL)
N = int(os.environ.get("N", 60000))


def put_in(folder, ids):
    rows = "".join(f"doc:{i},parent,folder:{folder}\n" for i in ids)
    c.cli("import", write("rows.csv", "object,relation,subject\n" + rows))


c.perms(add("folder:claims", "viewer", "user:ana"), add("folder:fraud", "viewer", "user:lea"))
put_in("claims", (f"z{i}" for i in range(5)))
put_in("fraud" if CONTROL else "claims", (f"a{i}" for i in range(N)))
put_in("fraud", (f"b{i}" for i in range(N)))
TEXTS = [f"The fire in warehouse {k}." for k in range(8)]
feed(c, *(doc(f"z{i}", "A small fire in the bakery was put out by the staff.") for i in range(5)))
feed(c, *(doc(f"a{i}", *TEXTS) for i in range(N)))
feed(c, *(doc(f"b{i}", *TEXTS, **moved(1, f"a{i}")) for i in range(N)))
times = []
for _ in range(5):
    began = time.time()
    reply = c.search("ana", "fire warehouse", check=False)
    times.append((round(time.time() - began, 2), len(reply.get("results", [])), reply.get("code", "ok")))
finish(min(times)[0] > 0.1, f"seconds, results and codes: {times}")
