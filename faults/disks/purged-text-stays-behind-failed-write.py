"""One index replica's disk fails for a few seconds, just as a put is synced: the sync gives EIO, and so do the writes
and the truncation that follow. The disk mends, the replica copies the document from its peers, and `picket status`
is clean. The document is then purged. The receipt names that replica as erased, but its first content file still has
the title and text, and no later sweep erases them. It needs strace.

Promise 11: a purge's receipt is true of every copy. index.md: text is zeroed within four staging epochs, and status
fails if a node can't erase. Cause: internal/index/blobstore/writer.go abandon only logs that it could not zero or
cut off the unsynced tail, and forgets it. erase.go erase then zeroes gaps only up to the file's synced size.
CONTROL=1 fails only the sync.
"""

import glob
import json
import os
import resource
import subprocess
import time

from lib import PROCESSES, Cluster, doc, finish, port

c = Cluster(port(21000), "--shards", "1", "--replicas", "3", "--store-replicas", "1", "--gateways", "1")
c.cli("settings", "--staging-epoch", "3s")
c.search(
    "ana",
    "flood",
    c.put(*[doc(f"policy-{i}", "Floods are covered. " + os.urandom(200).hex()) for i in range(50)])["token"],
    wait=True,
)
c.healthy()
node = "index-0-0"
pid = c.processes[node].pid


def files_with_it():
    return [
        os.path.basename(p)
        for p in glob.glob(c.data(node) + "/content/*.blobs")
        if b"Quillfeather" in open(p, "rb").read()
    ]


fail = ["-e", "trace=fsync,fdatasync,ftruncate", "-e", "inject=fsync,fdatasync:error=EIO:delay_enter=2s"]
if not os.environ.get("CONTROL"):
    fail += ["-e", "inject=ftruncate:error=EIO"]
PROCESSES.insert(0, subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, *fail, "-p", str(pid)]))
time.sleep(2)
assert PROCESSES[0].poll() is None
c.put(doc("claim", "The claimant has a diagnosis.", title="Diagnosis of Mr Quillfeather"))
for _ in range(100):
    if files_with_it():
        break
    time.sleep(0.01)
assert files_with_it()
usual = resource.prlimit(pid, resource.RLIMIT_FSIZE)
if not os.environ.get("CONTROL"):
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, usual[1]))  # every write fails
time.sleep(6)
PROCESSES[0].terminate()
PROCESSES[0].wait()
resource.prlimit(pid, resource.RLIMIT_FSIZE, usual)
if c.cli("status", "--wait", "40s", check=False).returncode:
    finish(False, "picket status fails")
purge = c.cli("purge", "claim", "--wait", "40s", "--json", check=False)
receipt = json.loads(purge.stdout) if purge.stdout.startswith("{") else {}
left = files_with_it() if node in receipt.get("erased", []) else []
time.sleep(30 if left else 0)
finish(
    bool(left),
    f"purge exits with {purge.returncode}; erased: {receipt.get('erased')}; {node} has the title in {left}, and ten "
    f"epochs later in {files_with_it()}; status exits with {c.cli('status', check=False).returncode}",
)
