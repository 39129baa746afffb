"""After a backup, a file is renamed and purged, and another takes its old name. After a late catch-up no plain import
serves the newcomer.

Promise: a purge erases nothing of another document. Cause: internal/backup/restrictions_purges.go purges the old id
whole. CONTROL=1 uses another name.
"""

import os

from lib import ROOT, Cluster, add, finish, port, say, write

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
old, new = Cluster(port(7400), *SMALL, name="old"), Cluster(port(7400) + 100, *SMALL, name="new")


def load(c):
    return c.cli("import", "--folders", ROOT + "/share", check=False).text


newcomer = "share/other.md" if os.environ.get("CONTROL") else "share/report.md"
write("share/report.md", "Quill has been treated for a long illness since last spring.")
load(old)
old.perms(add("folder:share", "viewer", "user:ana"))
old.cli("backup", ROOT + "/backup")
os.rename(ROOT + "/share/report.md", ROOT + "/share/quill.md")
load(old)
write(newcomer, "The canteen opens at nine in the morning on all weekdays.")
load(old)
old.call("RetentionService/Purge", {"document_id": "share/quill.md"})
assert old.sees("ana", newcomer)
old.stop(*old.nodes)
new.cli("restore", ROOT + "/backup")
new.cli("release", "--accept-gap")
say(new.cli("catch-up", old.dir + "/data", check=False).text)
say(load(new))
served = new.sees("ana", newcomer)
finish(not served, f"after the next import the innocent file is served: {served}")
