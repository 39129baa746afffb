"""A file is renamed after the backup, another takes its name, and the new cluster renames it differently before the
catch-up. The operator settles the list and releases the cluster. A later retraction under the old cluster's id is
acknowledged, and the file stays in service. CONTROL=1 catches up first. See journal/archive-check.md.
"""

import os

from lib import ROOT, Cluster, finish, port, say, write

small = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
shelf = ROOT + "/shelf"
a = Cluster(port(12000), *small, name="a")
write("shelf/first.md", "The adjuster found the cellar flooded to the second step.")
a.cli("import", "--folders", shelf)
a.cli("grant", "folder:shelf", "viewer", "user:ana")
a.cli("backup", ROOT + "/backup")
os.rename(shelf + "/first.md", shelf + "/second.md")
write("shelf/first.md", "Soup is served in the canteen from noon on every working day.")
a.cli("import", "--folders", shelf)
a.stop(*a.nodes)
b = Cluster(port(12000) + 20, *small, name="b")
b.cli("restore", ROOT + "/backup")
if os.environ.get("CONTROL"):
    b.cli("catch-up", a.dir + "/data")
b.cli("release", "--accept-gap")
b.healthy()
os.rename(shelf + "/second.md", shelf + "/third.md")
b.cli("import", "--folders", shelf)
say(b.cli("catch-up", a.dir + "/data", check=False).text)
b.cli("catch-up", "--apply", write("settled.jsonl", '{"picket_restrictions":1}'))
b.cli("release")
b.healthy()
retracted = b.cli("retract", "shelf/second.md", check=False)
served = b.sees("ana", "shelf/third.md")
finish(
    retracted.returncode == 0 and served, f"the retraction exits {retracted.returncode}; the file is served: {served}"
)
