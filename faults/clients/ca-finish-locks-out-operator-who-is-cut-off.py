"""`rotate certificates --ca finish --skip-unreachable`, run while the operator's link is down, exits 0 and locks the
operator out of the running cluster.

It prints "The old CA is no longer trusted", though no node has heard of that, and "Run this again once they answer".
Once the link is back, that is refused ("no change of CA is under way"), `status` calls every node down while they
serve, and a plain rotation waits for ever. The old CA's key is destroyed. The printed remedy, a new bundle and a
restart, cuts each node off from those that still have the old certificates, so it can't be done one by one. (With
one node unreachable the same command is rightly refused.) CONTROL=1 runs it with the link up.

Promises: K7 (certificates rotate with no restart, and can be rerun); O1. Cause: admin/rotate/certificates.go
finishCA takes "no node answers" for "wholly stopped", promotes the next CA and calls TrustOnly.
"""

import os
import subprocess

from lib import PICKET, ROOT, Cluster, add, doc, finish, port, say

c = Cluster(port(11000), "--shards", "1", "--replicas", "1", "--store-replicas", "3", "--gateways", "1", start=False)
os.makedirs(ROOT + "/hosts")
for n in c.nodes:
    c.cli("bundle", "--name", n, "--out", f"{ROOT}/hosts/{n}")
    c.start(n, dir=f"{ROOT}/hosts/{n}")
c.healthy()
c.put(doc("claim", "Water entered the cellar."))
c.perms(add("doc:claim", "viewer", "user:ana"))
c.cli("rotate", "certificates", "--ca", "begin")
FINISH = ["rotate", "certificates", "--ca", "finish", "--skip-unreachable"]
link_down = [] if os.environ.get("CONTROL") else ["unshare", "--net"]  # an empty network, for this command alone
r = subprocess.run([*link_down, PICKET, *FINISH, "--dir", c.dir], capture_output=True, text=True)
say("exit", r.returncode, r.stdout, r.stderr)
say("again:", c.cli(*FINISH, check=False).text)
assert c.sees("ana", "claim")
status = c.cli("status", "--wait", "10s", check=False)
say(status.text)
finish(
    status.returncode != 0,
    "the cluster serves, and the operator " + ("reaches none of its nodes" if status.returncode else "reaches it"),
)
