"""An index node's disk is three quarters full, which is too little room for a second copy of its largest segment. The
node runs out of file descriptors for a few seconds, just as it erases a retracted document from that segment. It
never tries to erase from that segment again, though it could. The titles and words of all documents that are
retracted from then on stay readable in its postings file, and `picket status` exits with 0, warning only of a small
disk and slower searches. It mounts in a mount namespace of its own.

Promise: index.md, that retracted text is zeroed within four staging epochs, and that "picket status fails if a node
can't erase". Cause: internal/index/shard/erase.go eraseFrom marks the segment spoilt after any error, however
passing, and skips it from then on. Only a merge replaces it, which room.go puts off. index/view.go faults reports
failures to erase content, but not segments. CONTROL=1 leaves the descriptors alone.
"""

import os
import sys

if not os.environ.get("INSIDE"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "INSIDE": "1"})
import atexit
import glob
import os
import random
import resource
import shutil
import subprocess
import sys
import time

from lib import Cluster, doc, finish, port

c = Cluster(port(21000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1", start=False)
node = "index-0-0"
data = c.data(node)
os.makedirs(data)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", data], check=True)
atexit.register(subprocess.run, ["umount", "-l", data])
c.start(*c.nodes)
c.healthy()
c.cli("settings", "--staging-epoch", "3s")
words = ["".join(random.choices("bcdfghklmnprstv", k=6)) for _ in range(20000)]
c.put(
    doc("first", "An error.", title="Brightwater letter"), doc("second", "A diagnosis.", title="Quillfeather diagnosis")
)
for n in range(16):
    saved = c.put(
        *[doc(f"{n}-{i}", *[" ".join(random.choices(words, k=150)) for _ in range(10)]) for i in range(500)],
        timeout=120,
    )
c.search("ana", "flood", saved["token"], wait=True)


def files_with(word):
    def has(path):
        try:
            return word in open(path, "rb").read()
        except OSError:
            return False

    return [path for path in glob.glob(data + "/*/*") if has(path)]


def is_settled():
    return (
        any(p.endswith(".postings") and os.path.getsize(p) > 40 << 20 for p in files_with(b"Quillfeather"))
        and len(glob.glob(data + "/segments/*")) <= 6
    )


for _ in range(90):
    if is_settled():
        break
    time.sleep(1)
time.sleep(5)
assert is_settled(), os.listdir(data + "/segments")
subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(data).used * 4 // 3}", data], check=True)
pid = c.processes[node].pid
usual = resource.prlimit(pid, resource.RLIMIT_NOFILE)
if not os.environ.get("CONTROL"):
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, usual[1]))
c.retract("first")
time.sleep(8)
resource.prlimit(pid, resource.RLIMIT_NOFILE, usual)
time.sleep(5)
c.retract("second")
time.sleep(45)  # fifteen epochs
left, status = [os.path.splitext(p)[1] for p in files_with(b"Quillfeather")], c.cli("status", check=False)
finish(
    bool(left) and status.returncode == 0,
    f"fifteen epochs after its retraction the title is in {left}; status exits with {status.returncode}: "
    f"{[line.strip() for line in status.text.splitlines() if line.startswith('  index')]}",
)
