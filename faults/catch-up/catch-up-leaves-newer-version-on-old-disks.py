"""B9 (acknowledged writes survive). A document gets version 2 after the backup. The restored cluster catches up from
ALL the old disks, whose index nodes have that version whole. Catch-up exits with 0, withdraws version 1 and lists the
document, but recovers nothing, so a program that can't put it again has lost it. docs/backup.md says so. CONTROL=1 puts
version 2 before the backup.
"""

import os

from lib import ROOT, Cluster, add, doc, finish, port, say

small = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
a = Cluster(port(32240), *small, name="a")
a.perms(add("doc:claim", "viewer", "user:ana"))
a.put(doc("claim", "the first report"))


def second():
    return a.put(doc("claim", "the second report"))


if os.environ.get("CONTROL"):
    second()
a.cli("backup", ROOT + "/backup")
if not os.environ.get("CONTROL"):
    second()
a.healthy()
a.stop(*a.nodes)
b = Cluster(port(32240) + 10, *small, name="b")
b.cli("restore", ROOT + "/backup")
r = b.cli("catch-up", a.dir + "/data", check=False)
say(r.text)
b.cli("release")
b.healthy()
found = b.texts("ana", "report")
finish(found != ["the second report"], f"catch-up exits {r.returncode}, and ana finds {found}")
