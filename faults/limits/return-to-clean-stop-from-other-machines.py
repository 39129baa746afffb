"""After a clean stop the cluster runs from copies on other machines, and returns to the first disks, with no reboot.
The only gateway that knows better is down, and a revoked document is served until it is back.
An archive that can be reached, and has the lost write, prevents that.

Promise 10. Cause: nothing that is up can tell this from a clean restart with one of three gateways dead.

CONTROL=1 runs the copies on the first machine.
"""

import atexit
import os
import shutil
import tempfile
import time

from lib import ROOT, Cluster, add, doc, finish, port, remove

c = Cluster(port(21000), "--shards", "1", "--gateways", "3", start=False)
machines = [tempfile.mkdtemp(dir="/dev/shm") for _ in range(2)]
for machine in machines:
    atexit.register(shutil.rmtree, machine, True)


def start(names, machine=0, dir=None):
    os.environ["RUNTIME_DIRECTORY"] = machines[machine]
    c.start(*names, dir=dir)


rest = [n for n in c.nodes if n != "gateway-2"]
start(c.nodes)
c.healthy()
c.put(doc("claim", "The claim file."))
c.perms(add("doc:claim", "viewer", "user:ana"))
time.sleep(2)
c.stop(*sorted(rest))
copy = ROOT + "/copy"
shutil.copytree(c.dir, copy, ignore=lambda at, _: ["gateway-2"] * at.endswith("data"))
start(rest, 0 if os.environ.get("CONTROL") else 1, copy)
c.healthy()
c.perms(remove("doc:claim", "viewer", "user:ana"), gw=2)
assert not c.sees("ana", "claim")
c.kill(*c.nodes)
start(rest)
time.sleep(3)
until = time.time() + 15
while "document" not in (reply := c.get("ana", "claim")) and time.time() < until:
    time.sleep(0.3)
finish("document" in reply, f"the revoked user gets {reply.get('message', 'the document')[:100]!r}")
