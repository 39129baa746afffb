"""While a feed patches metadata (24 writers, a few hundred patches a second), sorted searches of a healthy cluster are
now and then partial, and so are refused with require_complete. Release 0.3.0 refused none.

Promise: S3 gives partial for a shard that is unreachable or over 30 s behind; these are milliseconds behind.

Cause: gateway/read/search/relabelled.go noteRelabelled goes by each recheck's newer snapshot, so patches after the
search began have it begin again, until maxAsks. CONTROL=1 patches documents that the user can't see.
"""

import itertools
import os
import threading
import time

from lib import Cluster, add, doc, finish, port

c = Cluster(port(21000), "--shards", "2", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
docs = [doc(f"{kind}{i}", f"flood claim {i}", metadata={"status": "open"}) for kind in "dh" for i in range(2000)]
granted = c.perms(*[add(f"doc:d{i}", "viewer", "user:ana") for i in range(2000)])["token"]
c.search("ana", "flood", granted, c.put(*docs)["token"], wait=True)
numbers, kind, end = itertools.count(), "h" if os.environ.get("CONTROL") else "d", time.time() + 15


def feed():
    while time.time() < end:
        n = next(numbers)
        patch = {"document_id": f"{kind}{n % 2000}", "metadata": {"touched": str(n)}}
        c.call("DocumentService/PatchDocuments", {"patches": [patch]}, check=False)


for _ in range(24):
    threading.Thread(target=feed, daemon=True).start()
request, refused = {"user": "ana", "text": "flood", "sort": "status:asc", "require_complete": True}, []
while time.time() < end:
    refused.append("code" in c.call("SearchService/Search", request, check=False))
finish(any(refused), f"{sum(refused)} of {len(refused)} searches were refused, beside {next(numbers)} patches in 15 s")
