"""B9. A document gets version 2 after the backup. A client puts an unrelated document into the restored cluster.
Catch-up from all the old disks then withdraws version 1, only lists version 2, and exits with 0.
With CONTROL=1 that put comes after the catch-up.
"""

import os

from lib import ROOT, Cluster, add, doc, finish, port, say

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
a = Cluster(port(23000), *SMALL, name="a")
a.perms(add("doc:claim", "viewer", "user:ana"))
a.put(doc("claim", "The first report."))
a.cli("backup", ROOT + "/backup")
a.put(doc("claim", "The second report."))
a.healthy()
a.stop(*a.nodes)
b = Cluster(port(23000) + 10, *SMALL, name="b")
b.cli("restore", ROOT + "/backup")
if not CONTROL:
    b.put(doc("menu", "Soup of the day."))
r = b.cli("catch-up", a.dir + "/data", check=False)
say(r.text)
b.put(doc("menu", "Soup of the day."))
b.cli("release")
b.healthy()
found = [k["text"] for k in b.get("ana", "claim").get("document", {}).get("chunks", [])]
finish(found != ["The second report."] and not r.returncode, f"catch-up exits {r.returncode}, and ana reads {found}")
