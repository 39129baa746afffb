"""What 0.3.0 moved to a staging folder before a backup sheds that move's end when it moves on in the restored cluster.

Cause: 0.3.0 noted such a move only in the store's history (migrate/origins.go), which a backup lacks, and which
lasts for history_keep. The restore says so. CONTROL=1 makes the move after the restore. PREVIOUS is 0.3.0.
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
lib.PICKET = PICKET
new = Cluster(port(7400) + 50, *SMALL, name="new")
assert "before the release" in new.cli("restore", ROOT + "/backup").text
new.cli("release", "--accept-gap")
new.healthy()
place(new, "shelf")
place(new, "open")
finish(new.sees("carl", "a"), f"the ended viewer reads: {new.sees('carl', 'a')}")
