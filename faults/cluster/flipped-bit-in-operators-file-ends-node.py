"""One bit flips in an operator's cluster.json. `picket status` spreads it, and a healthy gateway is revoked for good.

It is flipped-bit-in-membership-ends-another-node in the file that has no checksum.

Cause: cluster/merge.go Merge takes the highest `below` without checking the signature beside it.

CONTROL=1 flips nothing.
"""

import os
import re
import shutil
import subprocess
import time

from lib import PICKET, ROOT, Cluster, finish, port

c = Cluster(port(21000), "--shards", "1", "--replicas", "1")
c.cli("rotate", "certificates")
c.healthy()
time.sleep(3)
second = ROOT + "/second"
c.cli("bundle", "--admin", "--out", second)
data = bytearray(open(second + "/cluster.json", "rb").read())
if not os.environ.get("CONTROL"):
    data[re.search(rb'"name":\s*"gateway-0",\s*"below":\s*', data).end()] ^= 2
with open(second + "/cluster.json", "wb") as f:
    f.write(data)
subprocess.run([PICKET, "status", "--dir", second], timeout=90)
shutil.rmtree(second)
time.sleep(10)
ended = [name for name, process in c.processes.items() if process.poll() is not None]
c.start(*ended)
status = c.cli("status", "--wait", "10s", check=False)
finish(ended, f"nodes that exited: {ended}; once they are started again, status exits with {status.returncode}")
