"""B9, O6, H4, O11. A hold is released and its document purged; the version store then goes back past both, and is
released. The operator repeats the retraction, as told. The kept copies' records are back and their text is gone. From
then on every search is partial and every backup fails. status says to put again documents that nobody can name, and
neither says which hold is meant. CONTROL=1 copies the disk after the purge.
"""

import json
import os
import subprocess

from lib import ROOT, Cluster, add, doc, finish, port, say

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


c = Cluster(port(12000), *small, start=False)
config = json.load(open(c.dir + "/cluster.json"))
config["settings"]["staging_epoch"] = "1s"
json.dump(config, open(c.dir + "/cluster.json", "w"))
c.start(*c.nodes)
c.healthy()
c.put(doc("claim-17", "We admit liability."), doc("memo", "The flood reserve."))
c.perms(add("doc:memo", "viewer", "user:ana"))
c.cli("hold", "claim-17", "--reason", "matter 4")
if not control:
    copy_disk(c, "versions-0")
c.cli("hold", "claim-17", "--release")
c.cli("purge", "claim-17")
if control:
    copy_disk(c, "versions-0")
c.put(doc("other", "This write is lost."))
go_back(c, "versions-0")
c.retract("claim-17")
c.cli("release")
status = c.cli("status", "--wait", "15s", check=False)
say(status.text)
backup = c.cli("backup", ROOT + "/backup", check=False)
partial = c.search("ana", "flood").get("partial", False)
finish(
    (partial or backup.returncode != 0) and "claim-17" not in status.text + backup.text,
    f"partial: {partial}; backup exits {backup.returncode}: {backup.text.splitlines()[-1]}",
)
