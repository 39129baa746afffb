"""A feed takes a document out of a folder after the backup. After a late catch-up it puts it back, which is held back.
Its next sync both takes it out again and walls the folder. The walled user reads it (O9).

CONTROL=1 catches up before the release, which replays exactly.
"""

import os

from lib import ROOT, Cluster, doc, finish, port, write

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
FILED, WALL = "doc:d,parent,folder:legal", "folder:legal,blocked,user:ben"
ALWAYS = [f"folder:legal,viewer,user:other{i}" for i in range(4)]


def sync(cluster, *rows):
    rows = ["object,relation,subject", *rows, *ALWAYS, "doc:d,viewer,user:ben"]
    return cluster.cli("sync", "--as-of", "now", "--source", "hr", write("acl.csv", "\n".join(rows) + "\n"))


old = Cluster(port(7400), *SMALL, name="old")
sync(old, FILED)
old.put(doc("d", "Quill started the fire in the warehouse himself."))
old.cli("backup", ROOT + "/backup")
sync(old)
old.stop(*old.nodes)
new = Cluster(port(7400) + 50, *SMALL, name="new")
new.cli("restore", ROOT + "/backup")
steps = [("release", "--accept-gap"), ("catch-up", old.dir + "/data", "--allow-unrecovered")]
for step in reversed(steps) if os.environ.get("CONTROL") else steps:
    new.cli(*step)
sync(new, FILED)
said = sync(new, WALL).text
finish(new.sees("ben", "d"), f"the walled user reads: {new.sees('ben', 'd')}; {said!r}")
