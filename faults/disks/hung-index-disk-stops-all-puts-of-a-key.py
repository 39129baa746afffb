"""One index replica's disk hangs while another of its shard is down (or the shard has one or two replicas). Another
shard stands in, as it should, but after about a megabyte of puts every further put of that key waits 30 s and is
refused as too fast, for as long as the disk hangs. That includes new versions of documents on the healthy shard, so
their old text stays in service. Release 0.3.1 takes them all, and so does this one if the same replica is dead. It
needs strace.

Promise: index.md, that content is staged on another shard's voters if the home is down; index/lead.go's own rule,
that a node whose disk hangs asks for no pace; the refusal's advice (fewer at a time) is false, since there is one
caller. Cause: internal/index/lead.go putLead sees a hang only if the feed's loop is stuck. The hang is in
fetchJob.round, so the feed goes on, the missing blob never becomes a gap, and progress stands still while the node
still asks for a pace. fanout/intake.go Lacks then keeps those puts under way for ever, and gateway/write/inflow
admits no other. CONTROL=1 kills that replica instead.
"""

import os
import subprocess
import threading
import time

from lib import PROCESSES, Cluster, add, doc, finish, port

c = Cluster(port(21000), "--shards", "2", "--replicas", "3", "--store-replicas", "1", "--gateways", "1")
ids = [f"policy-{i}" for i in range(40)]
saved = c.put(*[doc(i, "Floods are covered.") for i in ids])["token"]
c.search("ana", "floods", saved, c.perms(*[add("doc:" + i, "viewer", "user:ana") for i in ids])["token"], wait=True)
c.healthy()
c.pause(*c.names("index-0"))
time.sleep(2)
sound = sorted({r["documentId"] for r in c.search("ana", "floods", limit=40)["results"]})[:2]  # these live on shard 1
c.resume(*c.names("index-0"))
c.healthy()


def searching():
    while True:
        c.search("ana", "floods", check=False)
        time.sleep(0.5)


threading.Thread(target=searching, daemon=True).start()
c.kill("index-0-1")
if os.environ.get("CONTROL"):
    c.kill("index-0-0")
else:
    hang = ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=800s"]
    PROCESSES.insert(
        0, subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, *hang, "-p", str(c.processes["index-0-0"].pid)])
    )
    time.sleep(2)
    assert PROCESSES[0].poll() is None
began = time.time()
for n in range(4):  # one caller, one put after another
    reply = c.put(*[doc(f"claim-{n}-{i}", "A claim. " * 7000) for i in range(10)], check=False, timeout=60)
    if "code" in reply:
        break
if "code" in reply:
    time.sleep(max(0, began + 45 - time.time()))  # long after the node has reported its hang
reply = c.put(*[doc(i, "Floods are not covered.") for i in sound], check=False, timeout=60)
served = c.get("ana", sound[0])["document"]["chunks"][0]["text"]
finish(
    "code" in reply,
    f"after {time.time() - began:.0f} s a put of two sentences to the healthy shard: "
    f"{reply.get('code', 'saved')} {reply.get('message', '')[:70]!r}; served: {served!r}",
)
