"""Promise 6, B9 (acknowledged writes become searchable once the cluster recovers; only a lost majority or clocks refuse
a query). After a power cut every node comes back with its disk, except one of two gateways. The other refuses all
searches without limit, until an operator runs `gateway remove --lost`. docs/stores.md says so. CONTROL=1 starts both
gateways.
"""

import contextlib
import os
import time

from lib import Cluster, add, doc, finish, port

c = Cluster(port(32280), "--shards", "1", "--replicas", "1")
t = c.perms(add("doc:claim", "viewer", "user:ana"))["token"]
v = c.put(doc("claim", "claim file"))["token"]
assert c.texts("ana", "claim", t, v, wait=True)
c.kill(*c.nodes)
c.start(*[n for n in c.nodes if n != "gateway-1" or os.environ.get("CONTROL")])
end = time.time() + 40
r = {}
while time.time() < end and "results" not in r:
    time.sleep(1)
    with contextlib.suppress(OSError):
        r = c.search("ana", "claim", check=False)
finish("results" not in r, "the last search got: " + r.get("message", "results")[:300])
