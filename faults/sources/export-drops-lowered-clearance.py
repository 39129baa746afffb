"""Rank 2: `export` has no row for a clearance that a person lowered, a revoked parent, or the folders with ends that a
document has left. The next sync in the new cluster raises the clearance.

Promise 9. Cause: ingest/rules/revoked.go covers viewers and members only. CONTROL=1 asks the old cluster.
"""

import os

from lib import Cluster, doc, finish, port, write

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1"
c = Cluster(port(21000), *SMALL)
new = Cluster(port(21000) + 100, *SMALL, name="new")
acl = write("hr.csv", "object,relation,subject\nuser:carl,level,2\ndoc:claim,level,2\ndoc:claim,viewer,user:carl\n")
for x in c, new:
    x.put(doc("claim", "The reserve is nine hundred."))
c.cli("sync", "--source", "hr", acl)
c.perms({"set_level": {"object": "user:carl", "level": 1}})
new.cli("import", "--source", "hr", write("all.csv", c.cli("export").stdout))
for x in c, new:
    x.cli("sync", "--source", "hr", "--as-of", "now", acl)
finish((c if CONTROL else new).sees("carl", "claim"), "carl, whose clearance was lowered, reads the claim")
