"""Each sync of one gateway's disk takes 2 s, and callers give up after 1 s. Every search there fails, while its two
peers answer in milliseconds. After 40 s it still passes /readyz, so a load balancer goes on sending it a third of
all searches, and `picket status` exits with 0 and no warning. If the callers wait for their answers, the same
gateway steps aside within seconds. It needs strace.

Promise: cluster.md, that a gateway steps aside in about four seconds if its audit trail adds 30 ms to a search, and
status warns. Cause: internal/gateway/audit/record.go Record notes the wait for the trail only after a response was
recorded, and not when its caller has gone. pace.go Wait then repeats the last quick figure for ever, and
shard_reach.go watchShardReach calls ProbeIfIdle only if that figure is slow already. A sync under 10 s is no hang
either. CONTROL=1 has the callers wait.
"""

import os
import subprocess
import time
import urllib.request

from lib import PROCESSES, Cluster, add, doc, finish, port

c = Cluster(port(12300), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "3")
c.search(
    "ana",
    "flood",
    c.put(doc("d", "flood clause"))["token"],
    c.perms(add("doc:d", "viewer", "user:ana"))["token"],
    wait=True,
)


def is_answered(gw, patience):
    try:
        return "results" in c.search("ana", "flood", gw=gw, check=False, timeout=patience)
    except OSError:
        return False


def is_ready():
    try:
        return urllib.request.urlopen(c.nodes["gateway-1"]["url"] + "/readyz").status == 200
    except OSError:
        return False


for _ in range(20):
    assert all(is_answered(gw, 10) for gw in range(3))
    time.sleep(0.1)
delay = ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_exit=2s"]
PROCESSES.insert(
    0, subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, *delay, "-p", str(c.processes["gateway-1"].pid)])
)
time.sleep(1)
assert PROCESSES[0].poll() is None
began, rounds = time.time(), []
while (ready := is_ready()) and time.time() < began + 40:
    rounds.append([is_answered(gw, 20 if os.environ.get("CONTROL") else 1) for gw in range(3)])
status = c.cli("status", check=False)
answered = [sum(r[gw] for r in rounds) for gw in range(3)]
finish(
    ready and answered[1] == 0,
    f"of {len(rounds)} searches each, the gateways answered {answered}; after {time.time() - began:.0f} s "
    f"the slow one is ready: {ready}; status exits with {status.returncode}, and names it: {'gateway-1:' in status.text}",
)
