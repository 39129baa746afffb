"""L1. A JSON put of 12 MiB has 10,000 documents with 100 metadata keys each: about a million items, half the documented
limit. It is refused as having over two million. CONTROL=1 gives each 90 keys.
"""

import os

from lib import Cluster, doc, finish, port

c = Cluster(port(11000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
keys = {f"k{k}": "v" for k in range(90 if os.environ.get("CONTROL") else 100)}
r = c.put(*[doc(f"m{i}", "x", metadata=keys) for i in range(10000)], check=False, timeout=120)
assert r.get("code") in (None, "invalid_argument"), r
finish("code" in r, r.get("message", "accepted"))
