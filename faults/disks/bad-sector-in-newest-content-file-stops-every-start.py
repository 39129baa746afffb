"""An index node crashes, and its newest content file has a sector that can't be read. The node then exits at every
start, though both of its peers have all the content. If the same file was closed by a clean stop, the node starts,
and copies the content again. It needs strace.

Promise: index.md, that damaged content is copied again; promise 6, with one damaged disk in a shard. Cause:
internal/index/blobstore/format.go salvage reads a file that has no listing in one piece, and blobstore.go Open gives
up on any error from that. readListing and readInto both take EIO for damage. CONTROL=1 stops the node cleanly.
"""

import glob
import os
import subprocess
import time

from lib import PICKET, PROCESSES, ROOT, Cluster, doc, finish, port, write

c = Cluster(port(21000), "--shards", "1", "--replicas", "3", "--store-replicas", "1", "--gateways", "1")
c.put(doc("claim", "The claim file."))
c.healthy()
node = "index-0-0"
(c.stop if os.environ.get("CONTROL") else c.kill)(node)
bad = max(glob.glob(c.data(node) + "/content/*.blobs"))
unreadable = [
    "strace",
    "-D",
    "-f",
    "-qq",
    "-o",
    os.devnull,
    "-P",
    bad,
    "-e",
    "trace=read,pread64",
    "-e",
    "inject=read,pread64:error=EIO",
]
for _ in range(3):
    process = subprocess.Popen(
        [*unreadable, PICKET, "node", "--dir", c.dir, "--name", node], stderr=open(write("log", ""), "w")
    )
    PROCESSES.append(process)
    time.sleep(5)
    if process.poll() is None:
        finish(False, f"it runs, and status exits with {c.cli('status', '--wait', '30s', check=False).returncode}")
finish(
    True,
    f"3 starts in a row ended with: {open(os.path.join(ROOT, 'log')).read().strip().splitlines()[-1].replace(ROOT, '')}",
)
