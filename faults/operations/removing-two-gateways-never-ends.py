"""O12, O15 (minor; the message names a way out): interrupted commands can be repeated.

picket gateway remove is interrupted after it has drained gateway-0. The operator removes the other gateway that they
meant to, which has the copy of gateway-0's trail, and then repeats the first command, as status tells them to. It waits
for ever: a drained gateway makes no new copy, and no other gateway makes one for it.

CONTROL=1 repeats the first command before the second.
"""

import glob
import http.client
import os
import subprocess
import time

from lib import PICKET, PROCS, Cluster, add, doc, finish, port

c = Cluster(port(13350), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "3")
c.put(doc("memo", "The reserve is two million."))
c.perms(add("doc:memo", "viewer", "user:ana"))
assert c.sees("ana", "memo")
time.sleep(3)
holder = glob.glob(c.dir + "/data/*/trail-copies/gateway-0")[0].split("/")[-3]
first = subprocess.Popen([PICKET, "gateway", "remove", "--dir", c.dir, "gateway-0"], stdout=subprocess.DEVNULL)
PROCS.append(first)
try:
    while c.sees("ana", "memo"):
        pass
except (OSError, RuntimeError, http.client.HTTPException):
    first.kill()
assert first.wait() != 0, "the command was not interrupted"
try:
    for name in ["gateway-0", holder] if os.environ.get("CONTROL") else [holder, "gateway-0"]:
        c.cli("gateway", "remove", name, timeout=60, check=False)
except subprocess.TimeoutExpired as e:
    finish(True, "after 60 s: " + e.stdout.decode().splitlines()[-1])
finish(False, "both commands ended")
