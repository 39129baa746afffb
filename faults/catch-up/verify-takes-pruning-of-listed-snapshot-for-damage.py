"""archive verify still reports damage if the gateways prune between its listing and its reading of the snapshots.

Cause: archiveLog.snapshots takes a listed snapshot that is gone for damage, before checkFrom can allow for pruning.
The signals stand in for a slow bucket, and stop each run at another moment. CONTROL=1 keeps everything.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from lib import PICKET, PROCESSES, ROOT, Cluster, doc, finish, port

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
url, key = f"file://{ROOT}/archive", ("--key-file", os.path.join(ROOT, "key"))
command = [PICKET, "archive", "verify", url, *key]
c = Cluster(port(7400), *SMALL)
c.put(doc("memo", "The merger closes on Friday."))
c.cli("archive", "start", url, *key, "--snapshot-every", "1s")
time.sleep(25)
began = time.monotonic()
subprocess.run(command, check=True)
takes, runs = time.monotonic() - began, []
for i in range(100):
    runs.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT))
    PROCESSES.append(runs[-1])
    time.sleep(takes * i / 100)
    runs[-1].send_signal(signal.SIGSTOP)
if not os.environ.get("CONTROL"):
    last = sorted(Path(ROOT, "archive").glob("snapshots/*/*"))[-1]
    c.cli("archive", "start", url, *key, "--keep", "1s")
    while last.exists():  # up to two minutes
        time.sleep(1)
    time.sleep(1)
failed = []
for run in runs:
    run.send_signal(signal.SIGCONT)
    said = run.communicate()[0].decode()
    if run.returncode:
        failed.append(said.splitlines()[0])
subprocess.run(command, check=True)
finish(failed, f"{len(failed)} of {len(runs)} runs failed: {failed[:8]}")
