"""A sync copies a piped export to `$TMPDIR`. If it is killed, the copy stays there,
readable by the same account, and no purge reaches it.

Cause: the readers of JSON lines and Parquet open their input by name, more than once.
"""

import glob
import os
import subprocess
import time

from lib import PICKET, PROCESSES, ROOT, Cluster, finish, port

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
os.makedirs(ROOT + "/tmp")
command = [PICKET, "sync", "--dir", c.dir, "--source", "claims", "-"]
sync = subprocess.Popen(command, stdin=subprocess.PIPE, env={**os.environ, "TMPDIR": ROOT + "/tmp"})
PROCESSES.append(sync)
assert sync.stdin
sync.stdin.write(b'{"id": "a", "text": "The reserve is nine hundred."}\n' * 10000)  # more than a pipe holds
time.sleep(0.5)
sync.kill()
sync.wait()
left = glob.glob(ROOT + "/tmp/*")
finish(left, f"{len(left)} files are left")
