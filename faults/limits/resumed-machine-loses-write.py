"""One replica's machine goes back to a snapshot that has its memory, while every other node that has seen a write is
down. The store loses that write, and a revoked document is served until a witness returns.

Its disk and its note agree, and all that runs has missed the write. To them it is a plain crash beside a dead peer
and a dead gateway (store/replica/note_check.go). CONTROL=1 leaves the machine's disk and memory as they are.
"""

import atexit
import os
import shutil
import tempfile
import time

from lib import ROOT, Cluster, add, doc, finish, port, remove

memory = tempfile.mkdtemp(dir="/dev/shm")
atexit.register(shutil.rmtree, memory, True)
c = Cluster(port(21000), "--shards", "1", "--replicas", "1", "--gateways", "2", start=False)


def start(*names: str) -> None:
    for name in names:
        os.environ["RUNTIME_DIRECTORY"] = f"{memory}/{name}"
        os.makedirs(f"{memory}/{name}", 0o700, exist_ok=True)
        c.start(name)


start(*c.nodes)
c.healthy()
c.put(doc("claim", "The claim file."))
c.perms(add("doc:claim", "viewer", "user:ana"))
resumed, other, _ = c.names("permissions")
asleep = [n for n in c.nodes if n not in (resumed, other, "gateway-0")]
c.pause(*asleep)
time.sleep(12)  # until the others have given up their connections, so that these are sent nothing
parts = [c.data(resumed), f"{memory}/{resumed}"]
c.pause(resumed)
for i, part in enumerate(parts):
    shutil.copytree(part, f"{ROOT}/image-{i}", symlinks=True)
c.resume(resumed)
c.perms(remove("doc:claim", "viewer", "user:ana"))
c.kill(resumed, other, "gateway-0")
for i, part in enumerate([] if os.environ.get("CONTROL") else parts):
    shutil.rmtree(part)
    shutil.copytree(f"{ROOT}/image-{i}", part, symlinks=True)
c.resume(*asleep)
start(resumed)
until = time.time() + 30
while (reply := c.get("ana", "claim", gw=1)).get("code") == "unavailable" and time.time() < until:
    time.sleep(0.3)
finish("document" in reply, f"the revoked user gets {reply.get('message', 'the document')[:100]!r}")
