"""Promises 9 ("recovering from a fault" lifts nothing) and 11, W5, O11. This is the first lead of faults/README.md.

A document is purged, and the receipt says that it is erased. The version store comes back from an older disk. The
operator has no revocation or retraction to repeat, and nothing names purges, so they release. status then says "put
those documents again". The feed's ordinary put, without reinstate, is taken, and the purged text is served. It counts
as mended if the put is refused, or if status or release names purges. CONTROL=1 copies the disk after the purge.
"""

import os
import subprocess
import time

from lib import ROOT, Cluster, add, doc, finish, port, say

c = Cluster(port(12970), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
claim = doc("claim", "Mr Quill was treated for a heart condition.")
c.perms(add("doc:claim", "viewer", "user:ana"))
c.put(claim)


def copy_disk():
    c.pause("versions-0")
    subprocess.run(["cp", "-a", c.data("versions-0"), ROOT + "/old"], check=True)
    c.resume("versions-0")


if not os.environ.get("CONTROL"):
    copy_disk()
receipt = c.call("RetentionService/Purge", {"document_id": "claim"})
while not receipt.get("erased"):
    time.sleep(0.5)
    receipt = c.call("RetentionService/Purge", {"document_id": "claim", "receipt_only": True})
if os.environ.get("CONTROL"):
    copy_disk()
c.put(doc("other", "A later write."))
c.kill("versions-0")
c.wipe("versions-0")
os.rename(ROOT + "/old", c.data("versions-0"))
c.start("versions-0")
for _ in range(100):
    if "picket release" in (told := c.cli("status", check=False).text):
        break
    time.sleep(0.3)
told += c.cli("release").text + c.cli("status", "--wait", "8s", check=False).text
say(*[each for each in told.splitlines() if "documents again" in each][-1:])
r = c.put(claim, check=False)
served = c.texts("ana", "heart", r["token"], wait=True) if "token" in r else []
finish(
    bool(served) and "purge" not in told.lower(),
    f"a put without reinstate got {r.get('code', 'a token')}, and a search returns {served}",
)
