"""O7. The last release, without --keep-superseded, is backed up just after a hold has been released. The manual's plain
restore is refused. CONTROL=1 leaves the hold.
"""

import os

import lib
from lib import ROOT, Cluster, doc, finish, port

small = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
current = lib.PICKET
lib.PICKET = os.environ["RELEASE_012"]
a = Cluster(port(12000), *small, name="a")
a.put(doc("policy", "The excess is 100."))
a.cli("hold", "policy", "--reason", "matter 7")
a.put(doc("policy", "The excess is 250."))
if not os.environ.get("CONTROL"):
    a.call("RetentionService/ReleaseHold", {"document_id": "policy", "reason": "matter 7"})
a.cli("backup", ROOT + "/backup")
a.stop(*a.nodes)
lib.PICKET = current
b = Cluster(port(12000) + 20, *small, name="b")
r = b.cli("restore", ROOT + "/backup", check=False)
finish(r.returncode != 0, r.text)
