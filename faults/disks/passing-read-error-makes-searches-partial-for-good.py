"""The disks of a shard's replicas give read errors for a moment, as when storage that they share drops out, and one
document is read then. The disks are sound again, and the document reads back. But every search of every user is
partial from then on, and those with require_complete are refused. `picket status` says that no node has the content,
and advises `picket release`, which changes nothing. It lasts until the nodes are restarted. With one replica
(HOW=one), one failed read on one disk does it. It needs strace.

Promise 6: acknowledged writes become searchable once the cluster recovers. Promise 7: partial is for a shard that
can't be reached, or is behind. And status reports a loss that has not happened. Cause:
internal/index/blobstore/read.go readInto marks a blob damaged after any failed read, and only a copy from a peer
clears the mark. Has is then false on every replica, so fetchjob.go finds no offer and makes the partition a gap.
Nothing reads its own copy again, and a later read that succeeds leaves the mark. CONTROL=1 spares one replica's
disk.
"""

import os
import subprocess
import time

from lib import PROCESSES, Cluster, add, doc, finish, port

replicas = "1" if os.environ.get("HOW") == "one" else "3"
c = Cluster(port(21000), "--shards", "1", "--replicas", replicas, "--store-replicas", "1", "--gateways", "1")
saved = c.put(doc("claim", "The claim file."), doc("policy", "Floods are covered."))["token"]
c.search(
    "bo",
    "floods",
    saved,
    c.perms(add("doc:claim", "viewer", "user:ana"), add("doc:policy", "viewer", "user:bo"))["token"],
    wait=True,
)
c.healthy()
fail = ["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=pread64", "-e", "inject=pread64:error=EIO", "-p"]
failing = [
    subprocess.Popen([*fail, str(c.processes[name].pid)])
    for name in c.names("index")[bool(os.environ.get("CONTROL")) :]
]
PROCESSES[:0] = failing
time.sleep(2)
assert all(p.poll() is None for p in failing)
c.get("ana", "claim")
for p in failing:
    p.terminate()
    p.wait()
time.sleep(6)
status = c.cli("status", "--wait", "60s", check=False)
if status.returncode:
    c.cli("release", check=False)
    time.sleep(5)
reply = c.call("SearchService/Search", {"user": "bo", "text": "floods", "require_complete": True}, check=False)
finish(
    "code" in reply,
    f"a minute later the document reads back: {c.sees('ana', 'claim')}; another user's complete search: "
    f"{reply.get('code', 'served')}; status: {[line.strip()[:150] for line in status.text.splitlines() if 'all the content' in line]}",
)
