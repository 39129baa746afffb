"""A reader is walled off from a folder after a backup. The restored cluster's feed moves a document out of it, and
then the operator repeats the folder's wall by hand. A late catch-up names the move, but doesn't repeat the wall for
the document, as the manual says that it does. The operator deletes that line, and the release serves the text.

Cause: listCarried (internal/backup/restrictions_carried.go) sees only walls that this cluster lacks.
CONTROL=1 leaves the folder's wall to the catch-up.
"""

import os

from lib import ROOT, Cluster, add, doc, finish, port, say, write

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
old, new = Cluster(port(7400), *SMALL, name="old"), Cluster(port(7400) + 100, *SMALL, name="new")
old.put(doc("d", "the secret"))
old.perms({**add("doc:d", "parent", "folder:deal"), "source": "feed"})
old.perms(add("folder:deal", "viewer", "user:ana"), add("folder:done", "viewer", "user:ana"))
old.cli("backup", ROOT + "/backup")
old.perms(add("folder:deal", "blocked", "user:ana"))
old.stop(*old.nodes)
new.cli("restore", ROOT + "/backup")
new.cli("release", "--accept-gap")
new.healthy()
new.perms({**add("doc:d", "parent", "folder:done"), "source": "feed"})
if not os.environ.get("CONTROL"):
    new.perms(add("folder:deal", "blocked", "user:ana"))
say(new.cli("catch-up", old.dir + "/data", check=False).text)
new.cli("catch-up", "--apply", write("settled.jsonl", '{"picket_restrictions":1}'))
new.cli("release")
new.healthy()
served = new.sees("ana", "d")
finish(served, f"the walled reader is served: {served}")
