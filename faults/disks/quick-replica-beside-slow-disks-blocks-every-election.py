"""Two of the permission store's three disks take 1.5 s for a sync, and the third is quick. The store then never has a
leader: no revocation is saved in a minute, while searches go on serving the file. If all three disks are that slow,
revocations are saved, so one good disk makes the store worse. The same happens with one replica dead, one slow and
one quick (HOW=dead). It needs strace.

Promise: the brief, that a revocation is saved once a majority holds it; stores.md, "While syncs take over 150 ms, a
replica's timeouts grow with them". Cause: internal/store/slow_disk.go tickEvery goes by the replica's own probe
alone, though timeAllSyncs has its peers' times too. The quick replica's lease and election timeout (0.7 s) end
within one of their syncs, so it steps down, and each of its campaigns outruns the votes for the last one. CONTROL=1
slows only one disk. HOW=all slows all three, and passes.
"""

import os
import subprocess
import time

from lib import PROCESSES, Cluster, add, doc, finish, port, remove

c = Cluster(port(21000), "--shards", "1", "--replicas", "1", "--gateways", "1")
c.search(
    "ana",
    "claim",
    c.put(doc("claim", "The claim file."))["token"],
    c.perms(add("doc:claim", "viewer", "user:ana"))["token"],
    wait=True,
)
slow, how = c.names("permissions"), os.environ.get("HOW")
if how == "dead":
    c.kill(slow[1])
slow = slow[: 0 if how == "dead" else 1] if os.environ.get("CONTROL") else slow[: {"all": 3, "dead": 1}.get(how, 2)]
for name in slow:
    delay = ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_exit=1500ms"]
    PROCESSES.insert(
        0, subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, *delay, "-p", str(c.processes[name].pid)])
    )
time.sleep(2)
assert all(p.poll() is None for p in PROCESSES[: len(slow)])
for n in range(3):
    c.perms(add("doc:claim", "viewer", f"user:other-{n}"), check=False)  # the first may get in before the leader falls
began = time.time()
while "code" in (reply := c.perms(remove("doc:claim", "viewer", "user:ana"), check=False)) and time.time() < began + 60:
    pass
problems = [line.strip() for line in c.cli("status", check=False).text.splitlines() if line.startswith("  permissions")]
finish(
    "code" in reply,
    f"after {time.time() - began:.0f} s the revocation is {reply.get('code', 'saved')}; "
    f"ana is served: {'document' in c.get('ana', 'claim')}; status: {problems[:1]}",
)
