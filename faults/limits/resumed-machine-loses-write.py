"""One replica's machine goes back to a snapshot that has its memory, while every other node that has seen a write is
down. The store loses that write, and goes on hold.

Its disk and its note agree, and the third replica ran on without hearing of the write. To those two, it is a plain
crash beside dead peers and gateways (store/replica/note_check.go). CONTROL=1 leaves the witnesses running.
"""

import atexit
import os
import shutil
import tempfile
import time

from lib import ROOT, Cluster, add, doc, finish, port, remove

memory = tempfile.mkdtemp(dir="/dev/shm")
atexit.register(shutil.rmtree, memory, True)
c = Cluster(port(21000), "--shards", "1", "--replicas", "1", start=False)


def start(*names: str) -> None:
    for name in names:
        os.environ["RUNTIME_DIRECTORY"] = f"{memory}/{name}"
        os.makedirs(f"{memory}/{name}", 0o700, exist_ok=True)
        c.start(name)


start(*c.nodes)
c.healthy()
c.put(doc("claim", "The claim file."))
c.perms(add("doc:claim", "viewer", "user:ana"))
resumed, other, behind = c.names("permissions")
c.pause(behind)
time.sleep(12)  # until its peers have given up their connections, so that it is sent nothing
parts = [c.data(resumed), f"{memory}/{resumed}"]
c.pause(resumed)
for i, part in enumerate(parts):
    shutil.copytree(part, f"{ROOT}/image-{i}", symlinks=True)
c.resume(resumed)
c.perms(remove("doc:claim", "viewer", "user:ana"))
witnesses = [] if os.environ.get("CONTROL") else [n for n in c.nodes if not n.startswith("permissions")]
c.kill(resumed, other, *witnesses)
for i, part in enumerate(parts):
    shutil.rmtree(part)
    shutil.copytree(f"{ROOT}/image-{i}", part, symlinks=True)
c.resume(behind)
start(resumed)
time.sleep(10)
start(other, *witnesses)
c.cli("status", "--wait", "15s", check=False)
reply = c.get("ana", "claim")
finish(reply.get("code") != "not_found", f"the revoked user gets {reply.get('message', 'the document')[:100]!r}")
