"""One index replica's disk hangs. A document is put, which the other two acknowledge, and then purged. The purge exits
with 0 within seconds, and its receipt names all three replicas as erased, with no caveat. The hung replica has the
document's title in its content file then, and keeps it until about two minutes after its disk is back. It needs
strace. HOW=large does the same in a shard with saved segments, where only the content file's syncs hang.

Promise 11: a purge's receipt is true of every copy. Cause: internal/index/remains.go remains looks only at the blob
store's table, which a blob enters after its sync (blobstore/writer.go sync). Content that is written but not synced,
or that waits for the writer, is unseen, and neither the sweep nor the count of erasures waits for the writer. The
node's own finding that its disk hangs isn't asked either. CONTROL=1 leaves the disk alone.
"""

import glob
import json
import os
import subprocess
import time

from lib import PROCESSES, Cluster, doc, finish, port

c = Cluster(port(21000), "--shards", "1", "--replicas", "3", "--store-replicas", "1", "--gateways", "1")
is_large = os.environ.get("HOW") == "large"
for n in range(5 * is_large):
    c.put(*[doc(f"filler-{n}-{i}", *[f"Clause {n} {i} {j}." for j in range(10)]) for i in range(1000)])
c.search("ana", "flood", c.put(doc("policy", "Floods are covered."))["token"], wait=True)
c.healthy()
time.sleep(10 * is_large)


def content(node):
    return glob.glob(os.path.join(c.data(node), "content", "*.blobs"))


def has_it(node):
    return any(b"Quillfeather" in open(path, "rb").read() for path in content(node))


if not os.environ.get("CONTROL"):
    hang = [
        "-e",
        "trace=fsync,fdatasync",
        "-e",
        "inject=fsync,fdatasync:delay_enter=600s",
        *(["-P", max(content("index-0-0"))] * is_large),
    ]
    PROCESSES.insert(
        0, subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, *hang, "-p", str(c.processes["index-0-0"].pid)])
    )
    time.sleep(2)
    assert PROCESSES[0].poll() is None
c.put(doc("claim", "The claimant has a diagnosis.", title="Diagnosis of Mr Quillfeather"))
time.sleep(12)  # by now the node knows that its disk hangs
assert all(map(has_it, c.names("index")))
purge = c.cli("purge", "claim", "--wait", "40s", "--json", check=False)
receipt = json.loads(purge.stdout) if purge.stdout.startswith("{") else {}
untrue = [node for node in receipt.get("erased", []) if has_it(node)]
finish(
    bool(untrue),
    f"purge exits with {purge.returncode}; erased: {receipt.get('erased')}; caveats: {receipt.get('caveats')}; still has the title: {untrue}",
)
