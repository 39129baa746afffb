"""A document is purged, and a backup is taken afterwards, which lacks its text. The receipt rightly names no backup.
Once the cluster has been restored from that backup, the same receipt names it among the 'Backups that may still have
it', so legal is told to destroy the one clean backup.

Promise 11: a purge's receipt is true of every copy. Cause: internal/gateway/write/purge.go lists every backup of
another history, although this purge and the backup are of the same one. CONTROL=1 asks the cluster that took the
backup.
"""

import os

from lib import ROOT, Cluster, doc, finish, port, say

CONTROL = os.environ.get("CONTROL")
SMALL = ("--store-replicas", "1", "--replicas", "1", "--shards", "1", "--gateways", "1")
c = Cluster(port(7400), *SMALL)
c.put(doc("a", "The claimant has been treated for depression."), doc("b", "Hail dented the bonnet."))
c.cli("purge", "a")
backup = os.path.join(ROOT, "after-the-purge")
c.cli("backup", backup)
assert "after-the-purge" not in c.cli("purge", "--receipt", "a").text
if not CONTROL:
    c.stop(*c.nodes)
    c = Cluster(port(7400) + 100, *SMALL, name="new")
    c.cli("restore", backup)
    c.cli("release", "--accept-gap")
text = c.cli("purge", "--receipt", "a").text
say(text)
finish(
    "after-the-purge" in text,
    "the receipt "
    + ("names" if "after-the-purge" in text else "doesn't name")
    + " a backup that was taken after the purge",
)
