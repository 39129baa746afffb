"""Every node but a gateway that was added later goes back to an older disk, while that gateway is down. The cluster
keeps an archive, which has the lost revocation. It reads that archive, sees that it is ahead, says so in `status`,
and serves the revoked document.

Promise 10: a store that has lost acknowledged writes serves nothing until an operator releases it. The known issues
call this a case that no system can tell from an honest restart, but with an archive this one has told. Cause: an
archive that is ahead only stops the archiving, and puts nothing on hold (aheadError in backup/archive_ahead.go).
CONTROL=1 starts the added gateway too.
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
c = Cluster(port(21000), "--shards", "1", "--replicas", "1", "--gateways", "1", start=False)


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
os.mkdir(ROOT + "/archive")
c.cli("archive", "start", "file://" + ROOT + "/archive", "--key-file", ROOT + "/key")
time.sleep(2)
c.pause(*first)
shutil.copytree(ROOT + "/data", ROOT + "/older")
c.resume(*first)
adding = subprocess.Popen([PICKET, "gateway", "add", "--dir", c.dir], stdout=subprocess.DEVNULL)
PROCESSES.append(adding)
time.sleep(3)
start("gateway-1")
assert adding.wait(90) == 0
c.healthy()
c.perms(remove("doc:claim", "viewer", "user:ana"))
time.sleep(8)  # the archive is about a second behind
c.kill(*first, "gateway-1")
os.environ["RUNTIME_DIRECTORY"] = tempfile.mkdtemp(dir=memory)  # as a reboot empties it
for n in first:
    shutil.rmtree(f"{ROOT}/data/{n}")
    shutil.copytree(f"{ROOT}/older/{n}", f"{ROOT}/data/{n}")
start(*first, *["gateway-1"] * bool(os.environ.get("CONTROL")))
time.sleep(30)
warning = [line.strip() for line in c.cli("status", check=False).text.splitlines() if "archive" in line]
reply = c.get("ana", "claim")
finish(
    "document" in reply,
    f"the revoked user gets {reply.get('message', 'the document')[:80]!r}, while status says {warning}",
)
