"""A grant follows the backup, and the restored cluster gets a wall before its catch-up. That leaves the grant out,
doesn't name it, and exits with 0. CONTROL=1 writes no wall.
"""

import os

from lib import ROOT, Cluster, add, doc, finish, port, say

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
old = Cluster(port(23000), *SMALL, name="old")
old.put(doc("policy", "The excess is 100 pounds."))
old.perms(add("doc:policy", "viewer", "user:bob"))
old.cli("backup", ROOT + "/backup")
old.perms(add("doc:policy", "viewer", "user:ana"))
old.healthy()
old.stop(*old.nodes)
new = Cluster(port(23000) + 100, *SMALL, name="new")
new.cli("restore", ROOT + "/backup")
if not os.environ.get("CONTROL"):
    new.perms(add("doc:policy", "blocked", "user:bob"))
r = new.cli("catch-up", old.dir + "/data", check=False)
say(r.text)
new.cli("release")
new.healthy()
kept = new.sees("ana", "policy")
finish(r.returncode == 0 and not kept, f"catch-up exits {r.returncode}, and the grant is kept: {kept}")
