"""A person classifies a claim at level 1, and a feed later raises it to 3. The permissions are exported into a new
cluster. The feed drops its level, and somebody lifts what is listed. The first cluster then uncovers the person's
level 1. The second has none, and serves the claim to a user with no clearance.

Promise 9, and reference/permissions.md: "Lifting a level uncovers any lower one that a person or another feed has
set". Cause: an export has no pins of levels, and so none of the levels beneath (ingest/importer/export.go;
store/permissions/levels.go Beneath). CONTROL=1 stays in the first cluster.
"""

import os

from lib import Cluster, doc, finish, port, write


def cluster(name, base):
    return Cluster(base, "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1", name=name)


def sync(c, *rows):
    c.cli(
        "sync",
        "--source",
        "claims",
        write(
            "acl.csv",
            "object,relation,subject\n"
            + "\n".join([*rows, "doc:CLM-1,viewer,user:ana", "doc:CLM-1,viewer,user:ben"])
            + "\n",
        ),
    )


c = cluster("old", port(7400))
sync(c)
c.cli("grant", "doc:CLM-1", "level", "1")
sync(c, "doc:CLM-1,level,3")
if not os.environ.get("CONTROL"):
    export, c = write("export.csv", c.cli("export").stdout), cluster("new", port(7400) + 100)
    c.cli("import", "--source", "moved", export)
c.put(doc("CLM-1", "The claimant has a heart condition."))
sync(c, "doc:CLM-2,viewer,user:ana")
lifted = c.cli("lift", "--all", "--source", "claims", check=False).text
reads = c.sees("ana", "CLM-1")
finish(reads, f"a user with no clearance reads: {reads}; lift said {lifted!r}")
