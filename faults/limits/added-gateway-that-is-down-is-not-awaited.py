"""Every node but a gateway that was added later goes back to an older disk and reboots, while that gateway is down.
The others serve what it has revoked, until it is back.
An archive that can be reached, and has the lost write, prevents that.

Promise 10. Cause: no disk or memory that is up has heard of that gateway. CONTROL=1 reboots no machine.
"""

import atexit
import os
import shutil
import subprocess
import tempfile
import time

from lib import PICKET, PROCESSES, ROOT, Cluster, add, doc, finish, port, remove

memory = os.environ["RUNTIME_DIRECTORY"] = tempfile.mkdtemp(dir="/dev/shm")
atexit.register(shutil.rmtree, memory, True)
c = Cluster(port(21000), "--shards", "1", "--gateways", "1", start=False)


def start(*names):  # each host has its own bundle and disk
    for n in names:
        if not os.path.exists(f"{ROOT}/{n}"):
            c.cli("bundle", "--name", n, "--out", f"{ROOT}/{n}")
        c.start(n, dir=f"{ROOT}/{n}", flags=("--data", ROOT + "/data"))


first = list(c.nodes)
start(*first)
c.healthy()
c.put(doc("claim", "The claim file."))
c.perms(add("doc:claim", "viewer", "user:ana"))
c.pause(*first)
shutil.copytree(ROOT + "/data", ROOT + "/older")
c.resume(*first)
adding = subprocess.Popen([PICKET, "gateway", "add", "--dir", c.dir], stdout=subprocess.DEVNULL)
PROCESSES.append(adding)
time.sleep(3)
start("gateway-1")
assert adding.wait(60) == 0
c.healthy()
c.perms(remove("doc:claim", "viewer", "user:ana"))
time.sleep(1)
c.kill(*first, "gateway-1")
if not os.environ.get("CONTROL"):
    os.environ["RUNTIME_DIRECTORY"] = tempfile.mkdtemp(dir=memory)  # as a reboot empties it
for n in first:
    shutil.rmtree(f"{ROOT}/data/{n}")
    shutil.copytree(f"{ROOT}/older/{n}", f"{ROOT}/data/{n}")
start(*first)
time.sleep(15)
reply = c.get("ana", "claim")
finish("document" in reply, f"the revoked user gets {reply.get('message', 'the document')[:80]!r}")
