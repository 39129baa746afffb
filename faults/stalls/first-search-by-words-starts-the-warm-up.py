"""After a load, a merge or an upgrade's new postings, an index node says that it is ready and then sits idle, with its
postings neither copied into memory nor given their bounds. It begins that only at the first search by words, so the
work (up to a minute at full size, on every node at once) falls on the first traffic, which costs several times as
much meanwhile.

Promise: none refused at 2,000 a second (targets.md); docs/reference/index.md only advises to "warm a new cluster at
a low rate". Cause: index/shard/words_cached.go, keepWordsCached, which acts only on searchedByWords.

The script loads 500,000 chunks, leaves the cluster idle for 15 s, sends one search, and meters the index node for 8
s. CONTROL=1 sends one before the idle time too.
"""

import os
import re
import time
import urllib.request

from lib import Cluster, add, doc, finish, port

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--gateways", "1", "--store-replicas", "1")
c.cli("bench", "--chunks", "500000", "--workload", "typed", "--load-only", timeout=600)
c.perms(add("doc:mine", "viewer", "user:ana"))
c.put(doc("mine", "flood claim"))


def meter():
    text = urllib.request.urlopen(f"http://{c.nodes['index-0-0']['metrics_addr']}/metrics", timeout=30).read().decode()
    return [
        float(re.search(rf"^{name} (\S+)", text, re.M)[1])
        for name in ("process_cpu_seconds_total", "picket_node_anonymous_bytes")
    ]


def search():
    c.call("SearchService/Search", {"user": "ana", "text": "flood claim", "mode": "SEARCH_MODE_KEYWORD"})


if os.environ.get("CONTROL"):
    search()
time.sleep(15)
before = meter()
search()
time.sleep(8)
after = meter()
cpu, copied = after[0] - before[0], (after[1] - before[1]) / 2**20
finish(
    copied > 100 and cpu > 0.5,
    f"one search, after 15 s of rest, cost the index node {cpu:.1f} s of CPU, and had it take {copied:.0f} MiB more",
)
