"""A reader is revoked from a folder after a backup. The restored cluster's feed moves a document out of it.
A late catch-up names the move. The operator deletes that line without acting on it, and the release serves the text.

Cause: internal/backup/restrictions_carried.go repeats only what denies. CONTROL=1 walls the reader off instead.
"""

import os

from lib import ROOT, Cluster, add, doc, finish, port, remove, say, write

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
old, new = Cluster(port(7400), *SMALL, name="old"), Cluster(port(7400) + 100, *SMALL, name="new")
old.put(doc("d", "the secret"))
old.perms({**add("doc:d", "parent", "folder:deal"), "source": "feed"})
old.perms(add("folder:deal", "viewer", "user:ana"), add("folder:done", "viewer", "user:ana"))
old.cli("backup", ROOT + "/backup")
if os.environ.get("CONTROL"):
    old.perms(add("folder:deal", "blocked", "user:ana"))
else:
    old.perms(remove("folder:deal", "viewer", "user:ana"))
old.stop(*old.nodes)
new.cli("restore", ROOT + "/backup")
new.cli("release", "--accept-gap")
new.healthy()
new.perms({**add("doc:d", "parent", "folder:done"), "source": "feed"})
say(new.cli("catch-up", old.dir + "/data", check=False).text)
new.cli("catch-up", "--apply", write("settled.jsonl", '{"picket_restrictions":1}'))
new.cli("release")
new.healthy()
served = new.sees("ana", "d")
finish(served, f"the revoked reader is served: {served}")
