"""B9, O4, O11, O12. A shard is retired, and the version store then comes back on a disk from before that. After the
release, the placement names the retired shard for good: half of the documents are never searched again, status exits
with 0, and shard balance, retire, add and reshape all refuse or do nothing.

CONTROL=1 copies the disk after the retirement.
"""

import os
import subprocess
import time

from lib import ROOT, Cluster, add, doc, finish, port, say

small = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
control = os.environ.get("CONTROL")
c = Cluster(port(12000), "--shards", "2", *small[2:])
ids = [f"d{i}" for i in range(20)]
c.put(*[doc(i, f"flood clause {i}") for i in ids])
c.perms(*[add("doc:" + i, "viewer", "user:ana") for i in ids])
c.healthy()


def copy_disk():
    c.pause("versions-0")
    subprocess.run(["cp", "-a", c.data("versions-0"), ROOT + "/older"], check=True)
    c.resume("versions-0")


if not control:
    copy_disk()
c.cli("shard", "retire", "1")
if control:
    copy_disk()
c.put(doc("later", "This write is lost."))
c.kill("versions-0")
c.wipe("versions-0")
os.rename(ROOT + "/older", c.data("versions-0"))
c.start("versions-0")
time.sleep(5)
assert "lost acknowledged writes" in c.cli("release").text
status = c.cli("status", "--wait", "10s", check=False)
say(status.text)
for command in ("balance",), ("retire", "1"), ("reshape", "--shards", "1"):
    r = c.cli("shard", *command, check=False, timeout=60)
    say(command, r.returncode, r.text)
time.sleep(5)
found = c.search("ana", "flood clause", limit=50)
finish(
    len(found.get("results", [])) < 20,
    f"a search finds {len(found.get('results', []))} of 20 (partial: {found.get('partial', False)}); "
    f"status exited {status.returncode}",
)
