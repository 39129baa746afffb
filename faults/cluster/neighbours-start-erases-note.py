"""Every node but a gateway that was added later goes back to an older disk, while that gateway is down. No machine
reboots. The old data is removed first, and each node is started as soon as its copy is in place.

Promise 10. Cause: a replica that starts sweeps away the notes of the machine's replicas whose directories are missing
just then, so nothing names that gateway. CONTROL=1 starts no node until all the copies are in place.
"""

import atexit
import os
import shutil
import subprocess
import tempfile
import time

from lib import PICKET, ROOT, Cluster, add, doc, finish, port, remove

memory = os.environ["RUNTIME_DIRECTORY"] = tempfile.mkdtemp(dir="/dev/shm")
atexit.register(shutil.rmtree, memory, True)
c = Cluster(port(21000), "--shards", "1", "--gateways", "1", start=False)


def start(*names: str) -> None:
    for n in names:
        if not os.path.exists(f"{ROOT}/{n}"):
            c.cli("bundle", "--name", n, "--out", f"{ROOT}/{n}")
        c.start(n, dir=f"{ROOT}/{n}", flags=("--data", ROOT + "/data"))


first = sorted(c.nodes, reverse=True)
start(*first)
c.healthy()
c.put(doc("claim", "The claim file."))
c.perms(add("doc:claim", "viewer", "user:ana"))
c.pause(*first)
shutil.copytree(ROOT + "/data", ROOT + "/older")
c.resume(*first)
adding = subprocess.Popen([PICKET, "gateway", "add", "--dir", c.dir], stdout=subprocess.DEVNULL)
atexit.register(adding.kill)
time.sleep(3)
start("gateway-1")
assert adding.wait(60) == 0
c.healthy()
c.perms(remove("doc:claim", "viewer", "user:ana"))
time.sleep(1)
c.kill(*first, "gateway-1")
for n in first:
    shutil.rmtree(f"{ROOT}/data/{n}")
for n in first:
    shutil.copytree(f"{ROOT}/older/{n}", f"{ROOT}/data/{n}")
    if not os.environ.get("CONTROL"):
        start(n)
        time.sleep(1)
if os.environ.get("CONTROL"):
    start(*first)
time.sleep(10)
print(str(c.get("ana", "claim"))[:150])
reply = c.perms(add("doc:claim", "viewer", "user:bo"), check=False)
finish("token" in reply, f"a write to the store that went back gets {reply.get('message', 'a token')[:80]!r}")
