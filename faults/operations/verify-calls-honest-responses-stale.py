"""The case "audit verify may call a response stale when clocks step back across a restart" (A7). A cluster's clocks are
all 8 s fast, and are right after a clean restart. verify then reports the honest responses from before the restart as
stale, for as long as the trail is kept. CONTROL=1 keeps the offset.
"""

import os
import time

from lib import Cluster, add, doc, finish, port, say

small = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
control = os.environ.get("CONTROL")
c = Cluster(port(12000), *small, start=False)
fast = ("--clock-offset", "8s")
c.start(*c.nodes, flags=fast)
c.healthy()
c.put(doc("memo", "The reserve is two million."))
c.perms(add("doc:memo", "viewer", "user:ana"))


def work(steps):
    for _ in range(steps):
        c.perms(add("doc:memo", "viewer", f"user:u{time.time()}"))
        assert c.sees("ana", "memo")
        time.sleep(0.1)


work(15)
c.stop("gateway-0")
c.stop(*[n for n in c.nodes if n != "gateway-0"])
c.start(*c.nodes, flags=fast if control else ())
c.healthy()
work(40)
time.sleep(3)
r = c.cli("audit", "verify", check=False)
say(r.text[-700:])
finish("stale:" in r.text, f"audit verify exits {r.returncode}, with {r.text.count('stale:')} stale responses")
