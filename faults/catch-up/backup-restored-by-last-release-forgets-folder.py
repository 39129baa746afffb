"""0.3.0 moves a document out of a folder with an end, and 0.3.1 restores and releases a backup of that.
After the upgrade, the next move of the document lets the ended viewer in.

Cause: the backup lacks the first move, and only a restore or release by 0.4.0 or later marks its things as untraced.
CONTROL=1 makes both moves after the upgrade. PREVIOUS is 0.3.0.
"""

import os

import lib
from lib import PICKET, ROOT, Cluster, doc, finish, port, write

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
ROWS = """object,relation,subject,until
folder:job,viewer,user:carl,2020-01-01
folder:job,viewer,user:ben,
folder:shelf,viewer,user:ben,
folder:open,viewer,user:carl,
doc:a,parent,folder:{},
"""


def place(cluster, folder):
    cluster.cli("sync", "--source", "hr", write("acl.csv", ROWS.format(folder)))


lib.PICKET = os.environ["PREVIOUS"]
old = Cluster(port(7400), *SMALL, name="old")
old.put(doc("a", "The reserve is nine hundred."))
place(old, "job")
if not os.environ.get("CONTROL"):
    place(old, "shelf")
old.cli("backup", ROOT + "/backup")
lib.PICKET = os.environ["RELEASE_031"]
new = Cluster(port(7400) + 50, *SMALL, name="new")
new.cli("restore", ROOT + "/backup")
new.cli("release", "--accept-gap")
new.stop(*new.nodes)
lib.PICKET = PICKET
new.start(*new.nodes)
new.healthy()
new.cli("upgrade", "finalize")
new.healthy()
place(new, "shelf")
place(new, "open")
finish(new.sees("carl", "a"), f"the ended viewer reads: {new.sees('carl', 'a')}")
