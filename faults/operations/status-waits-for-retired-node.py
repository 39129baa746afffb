"""O4: `status --wait` reads cluster.json once. If a gateway is removed while it waits for another node, it waits for
the retired one until its time ends, and exits 1 on a healthy cluster. With CONTROL=1 it begins after the removal.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--store-replicas", "1", "--gateways", "2")
c.stop("index-0-2")
with ThreadPoolExecutor() as pool:
    if os.environ.get("CONTROL"):
        c.cli("gateway", "remove", "gateway-1")
    waiting = pool.submit(c.cli, "status", "--wait", "30s", check=False)
    time.sleep(1)
    if not os.environ.get("CONTROL"):
        c.cli("gateway", "remove", "gateway-1")
    c.procs["gateway-1"].wait(15)
    c.start("index-0-2")
    c.healthy()
    healthy = time.time()
    result = waiting.result()
late = time.time() - healthy
assert not result.returncode or late > 5, "the cluster became healthy too late to tell"
finish(
    bool(result.returncode),
    f"exit {result.returncode}, {late:.0f} s after another status passed: {result.text[-600:]!r}",
)
