"""One search over documents that have 16,000 metadata keys each, within the limit of 64 KiB. CONTROL=1 has the same
bytes under one key.
"""

import itertools
import os
import string
import time

from lib import Cluster, add, doc, finish, port, within_limits

c = Cluster(port(11000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
keys = ["".join(k) for k in itertools.islice(itertools.product(string.ascii_lowercase, repeat=3), 16000)]
meta = {"k": "x" * 63000} if os.environ.get("CONTROL") else {k: "x" for k in keys}
c.perms(add("folder:f", "viewer", "user:ana"), *[add(f"doc:d{i}", "parent", "folder:f") for i in range(20)])
for i in range(20):
    r = c.put(doc(f"d{i}", *[f"Flood number {i} {j}." for j in range(50)], metadata=meta), check=False)
    within_limits(r)
c.search("ana", "flood", r["token"], wait=True)


def peak(n):
    return int(next(each for each in open(f"/proc/{c.procs[n].pid}/status") if "VmHWM" in each).split()[1]) >> 10


before, began = {n: peak(n) for n in c.procs}, time.time()
r = c.search("ana", "flood", limit=int(os.environ.get("LIMIT", 500)), check=False, timeout=200)
grown = {n: peak(n) - before[n] for n in c.procs}
finish(
    max(grown.values()) > 700,
    f"{len(r.get('results', []))} results {r.get('message', '')} in {time.time() - began:.1f} s; MiB more: {grown}",
)
