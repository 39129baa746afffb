"""A document gets a new version after the backup. `catch-up` is given only the stores' disks. It withdraws the
document and lists it, but exits with 0, so a script goes on without it. CONTROL=1 names the index disk too.
"""

import os

from lib import ROOT, Cluster, add, doc, finish, port, say

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")

old = Cluster(port(23000), *SMALL, name="old")
old.put(doc("policy", "The excess is 100 pounds."))
old.perms(add("doc:policy", "viewer", "user:ana"))
old.cli("backup", ROOT + "/backup")
old.put(doc("policy", "The excess is 250 pounds."))
old.healthy()
old.stop(*old.nodes)

new = Cluster(port(23000) + 100, *SMALL, name="new")
new.cli("restore", ROOT + "/backup")
disks = ["permissions-0", "versions-0"] + (["index-0-0"] if CONTROL else [])
r = new.cli("catch-up", *map(old.data, disks), check=False)
say(r.text)
say(new.cli("release").text)
new.healthy()
served = "250" in str(new.get("ana", "policy").get("document", {}).get("chunks"))
finish(r.returncode == 0 and not served, f"catch-up exits {r.returncode}, and the newer version is served: {served}")
