"""0.3.0 moves a document out of a folder with an end. 0.3.1 restores a backup of that, and takes a backup of its own.
Where that second backup is restored, the next move of the document lets the ended viewer in.
So it does in a cluster where 0.3.0 made the first move longer than `history_keep` before its upgrade.

Cause: the second backup has 0.3.1's format, and no record of the first, so nothing in it is marked as untraced.
CONTROL=1 makes both moves in the last cluster. PREVIOUS is 0.3.0.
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
between = Cluster(port(7400) + 50, *SMALL, name="between")
between.cli("restore", ROOT + "/backup")
between.cli("release", "--accept-gap")
between.cli("backup", ROOT + "/second")
lib.PICKET = PICKET
new = Cluster(port(7400) + 100, *SMALL, name="new")
new.cli("restore", ROOT + "/second")
new.cli("release", "--accept-gap")
new.healthy()
place(new, "shelf")
place(new, "open")
finish(new.sees("carl", "a"), f"the ended viewer reads: {new.sees('carl', 'a')}")
