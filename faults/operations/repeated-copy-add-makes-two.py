"""The case "an interrupted copy add or gateway add, repeated, made two nodes" (O12). On one machine, copy add is
interrupted once its node has started, and is run again as the manual says.

CONTROL=1 interrupts it before the node starts.
"""

import json
import os
import signal
import subprocess
import time

from lib import PICKET, PROCS, Cluster, doc, finish, port

small = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
control = os.environ.get("CONTROL")
c = Cluster(port(12000), *small)
c.put(doc("memo", "The reserve is two million."))


def copies():
    return [n["name"] for n in json.load(open(c.dir + "/cluster.json"))["nodes"] if n["name"] not in c.nodes]


def copy_add():
    PROCS.append(p := subprocess.Popen([PICKET, "copy", "add", "--dir", c.dir], stdout=subprocess.DEVNULL))
    return p


first = copy_add()
while not copies():
    time.sleep(0.05)
time.sleep(0.3)
first.send_signal(signal.SIGINT)
assert first.wait() != 0
if not control:
    c.start(*copies())
    time.sleep(2)  # as picket up would
second = copy_add()
time.sleep(2)
c.start(*[n for n in copies() if n not in c.procs])
second.wait(60)
finish(len(copies()) > 1, f"one copy was asked for, and the cluster has {copies()}")
