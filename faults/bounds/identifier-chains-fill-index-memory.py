"""L1, V8: input within the limits is accepted and served, and additions appear within 30 s.

A document of 32 MiB is a hex dump with colons ("3f:a0:9c:..."), half of what a put may have. Every run of up to eight
of its bytes becomes a term, so its postings are 30 times its size. Each replica of its shard indexes nothing else while
it makes them. With CONTROL=1 the bytes have spaces between them.
"""

import os
import time

from lib import Cluster, add, doc, finish, port, within_limits

c = Cluster(port(21700), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def peak():
    return int(open(f"/proc/{c.procs['index-0-0'].pid}/status").read().split("VmHWM:")[1].split()[0]) >> 10


c.perms(add("doc:note", "viewer", "user:ana"))
within_limits(
    c.put(
        doc("dump", *[os.urandom(349000).hex(" " if os.environ.get("CONTROL") else ":") for _ in range(32)]),
        check=False,
    )
)
c.put(doc("note", "Flood damage is covered."))
began = time.time()
while not c.search("ana", "flood", check=False).get("results") and time.time() - began < 100:
    time.sleep(0.5)
finish(
    peak() > 1500 or time.time() - began > 30,
    f"the index node took {peak()} MiB, and a note that was put next appeared after {time.time() - began:.0f} s",
)
