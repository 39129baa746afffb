"""O10, promise 9. The old cluster's only permission replica is found on a disk from before a revocation, which the
gateway's witness file beside it knows of. Catch-up calls the store "known to its end", and exits with 0.
With CONTROL=1 the disk has the revocation.
"""

import os
import shutil

from lib import ROOT, Cluster, add, doc, finish, port, remove, say

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
a = Cluster(port(23000), *SMALL, name="a")
a.perms(add("doc:claim", "viewer", "user:ana"))
a.put(doc("claim", "The claim file."))
a.cli("backup", ROOT + "/backup")
a.pause("permissions-0")
shutil.copytree(a.data("permissions-0"), ROOT + "/older")
a.resume("permissions-0")
a.perms(remove("doc:claim", "viewer", "user:ana"))
a.kill(*a.nodes)
if not CONTROL:
    a.wipe("permissions-0")
    os.rename(ROOT + "/older", a.data("permissions-0"))
b = Cluster(port(23000) + 10, *SMALL, name="b")
b.cli("restore", ROOT + "/backup")
r = b.cli("catch-up", a.dir + "/data", check=False)
say(r.text)
b.cli("release")
b.healthy()
served = b.sees("ana", "claim")
finish(served and not r.returncode, f"catch-up exits {r.returncode}, and ana reads the revoked file: {served}")
