"""One replica of the permission store is down, and a gateway starts after that. The clock of a second replica is 2 s
slow. Two of three replicas are up and have a leader, but that gateway refuses every revocation after 10 s. Release
0.3.1 saves them. Searches are refused meanwhile, for the clocks.

Promise: the brief, that a revocation is saved once a majority of its store holds it; consistency.md, that with bad
clocks "queries are refused ... while revocations go on". The manual admits the wait under Dates. Cause:
internal/store/clocks.go Date gives no date while only an unheard replica could tell which clock is wrong, and
client_time.go date then holds back every write, restrictions too. CONTROL=1 leaves the clock right.
"""

import os
import time

from lib import Cluster, add, finish, port, remove

c = Cluster(port(21000), "--shards", "1", "--replicas", "1", "--gateways", "1")
c.perms(add("doc:claim", "viewer", "user:ana"))
c.kill("permissions-1")
c.start("permissions-1", flags=() if os.environ.get("CONTROL") else ("--clock-offset", "-2s"))
time.sleep(5)  # the slow clock has now passed the store's last write
c.kill("permissions-2")
c.kill("gateway-0")
c.start("gateway-0")
time.sleep(5)
began = time.time()
while "code" in (reply := c.perms(remove("doc:claim", "viewer", "user:ana"), check=False)) and time.time() < began + 25:
    time.sleep(0.2)
finish("code" in reply, f"after {time.time() - began:.0f} s the revocation: {reply.get('message', 'saved')}")
