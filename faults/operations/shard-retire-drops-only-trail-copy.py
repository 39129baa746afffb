"""A3, A8, O15. With one gateway, the second copy of its audit trail is on an index node. The gateway loses its disk,
and meanwhile that node's shard is retired (or a retirement finishes). shard retire exits with 0 and tells the operator
to erase the only copy; gateway remove would have waited. The responses are gone from audit who. CONTROL=1 retires the
other shard.
"""

import glob
import os
import subprocess
import time

from lib import Cluster, add, doc, finish, port, say

small = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
control = os.environ.get("CONTROL")

c = Cluster(port(12000), "--shards", "2", *small[2:])
c.put(doc("memo", "The reserve is two million."))
c.perms(add("doc:memo", "viewer", "user:ana"))
assert c.sees("ana", "memo")
time.sleep(4)
shard = int(glob.glob(c.dir + "/data/index-*/trail-copies/gateway-0")[0].split("/")[-3].split("-")[1])
c.kill("gateway-0")
c.wipe("gateway-0")
try:
    r = c.cli("shard", "retire", str(1 - shard if control else shard), timeout=20, check=False)
    say(r.returncode, r.text)
except subprocess.TimeoutExpired:
    say("the retirement waits")
c.start("gateway-0")
c.healthy()
who = c.cli("audit", "who", "--doc", "memo", check=False)
say(who.text)
finish("ana" not in who.stdout, f"audit who lists the showing: {'ana' in who.stdout}")
