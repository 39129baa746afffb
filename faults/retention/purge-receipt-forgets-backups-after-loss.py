"""H7, promise 11. A backup is taken, and the version store then goes back past it and is released. A purge's receipt
says "Backups that may still have it: 0", while that backup has the text.

CONTROL=1 copies the disk after the backup.
"""

import os
import subprocess

from lib import ROOT, Cluster, doc, finish, port, say

small = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
control = os.environ.get("CONTROL")


def copy_disk(c, n):
    c.pause(n)
    subprocess.run(["cp", "-a", c.data(n), f"{ROOT}/older"], check=True)
    c.resume(n)


def go_back(c, n):
    c.kill(n)
    c.wipe(n)
    os.rename(f"{ROOT}/older", c.data(n))
    c.start(n)
    for _ in range(60):
        if "picket release" in c.cli("status", check=False).text:
            return
    raise RuntimeError("the store is not on hold")


c = Cluster(port(12000), *small)
c.put(doc("subject-4", "Ana Ruiz lives in Leeds."))
if not control:
    copy_disk(c, "versions-0")
c.cli("backup", ROOT + "/monday")
if control:
    copy_disk(c, "versions-0")
c.put(doc("other", "This write is lost."))
go_back(c, "versions-0")
c.cli("release")
c.healthy()
receipt = c.cli("purge", "subject-4").text
say(receipt)
assert b"Leeds" in open(ROOT + "/monday/documents.records", "rb").read()
finish("monday" not in receipt and "lost" not in receipt, "the receipt says: " + receipt.splitlines()[-1])
