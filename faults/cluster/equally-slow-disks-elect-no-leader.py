"""If every replica of a store takes a second or more for a sync, as on one busy array, the store loses its leader and
elects no other. No revocation is saved while that lasts, though docs/stores.md says that disks which are all equally
slow change nothing. It needs strace.

Cause: store/replica/consensus.go syncs on the loop that also sends heartbeats and counts ticks. Its lease (0.7 s) and
its pause between campaigns (0.25 to 0.7 s) don't grow with the disk.
CONTROL=1 delays each sync by 100 ms, and not 1,500.
"""

import os
import subprocess
import time

from lib import PROCESSES, Cluster, add, finish, port, remove, say

DELAY = "100ms" if os.environ.get("CONTROL") else os.environ.get("DELAY", "1500ms")

c = Cluster(port(21000), "--shards", "1", "--replicas", "1", "--store-replicas", "3", "--gateways", "1")
c.perms(*[add(f"doc:d{i}", "viewer", "user:ana") for i in range(5)])
for node in c.names("permissions"):
    slow = ["-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_enter={DELAY}"]
    command = ["strace", "-f", "-o", "/dev/null", "-p", str(c.processes[node].pid), *slow]
    PROCESSES.insert(0, subprocess.Popen(command, stderr=subprocess.DEVNULL))
time.sleep(2)
if any(process.poll() is not None for process in PROCESSES):
    raise RuntimeError("strace could not attach")

times: list[float] = []
began = time.time()
while len(times) < 5 and time.time() < began + 60:
    try:
        answer = c.perms(remove(f"doc:d{len(times)}", "viewer", "user:ana"), check=False, timeout=20)
    except TimeoutError:
        continue
    if "token" in answer:
        times.append(round(time.time() - began, 1))
say([line.strip() for line in c.cli("status", check=False).text.splitlines() if "leader" in line])
finish(len(times) < 5, f"with syncs of {DELAY}, {len(times)} of 5 revocations were saved in a minute, at {times} s")
