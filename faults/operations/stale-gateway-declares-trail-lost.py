"""A3, A6. docs/audit.md: after a crash "every response" survives, and verify reports Uncertain (exit 3), not a gap
(exit 1).

A gateway is added, and one host has yet to get the new cluster.json (status only warns). Its gateway takes the new one
for one that has left, and every 5 s ends its chain as lost with its disk. A running owner opens the chain again. If the
owner crashes, the verdict stands: with its disk whole, and every response there, audit verify fails with a gap for as
long as the chain is kept.

CONTROL=1 copies cluster.json at once.
"""

import json
import os
import shutil
import subprocess
import time

from lib import PICKET, PROCS, ROOT, Cluster, add, doc, finish, port, say

c = Cluster(port(13250), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "2", start=False)
other = os.path.join(ROOT, "other-host")
shutil.copytree(c.dir, other)
c.start("gateway-0", dir=other)
c.start(*[n for n in c.nodes if n != "gateway-0"])
c.healthy()
c.put(doc("memo", "The reserve is two million."))
c.perms(add("doc:memo", "viewer", "user:ana"))
adding = subprocess.Popen([PICKET, "gateway", "add", "--dir", c.dir], stdout=subprocess.DEVNULL)
PROCS.append(adding)
while not (new := [n for n in json.load(open(c.dir + "/cluster.json"))["nodes"] if n["name"] == "gateway-2"]):
    time.sleep(0.2)


def copy_config():
    shutil.copy(c.dir + "/cluster.json", other)


if os.environ.get("CONTROL"):
    copy_config()
time.sleep(1.5)
c.nodes["gateway-2"] = new[0]
c.start("gateway-2")
assert adding.wait(60) == 0
for _ in range(5):
    assert c.sees("ana", "memo", gw=2)
time.sleep(3)
c.kill("gateway-2")
time.sleep(8)
c.start("gateway-2")
copy_config()
c.healthy()
time.sleep(6)
r = c.cli("audit", "verify", check=False)
say(r.text)
finish(r.returncode == 1, f"audit verify exits with {r.returncode}")
