"""A contractor's membership of the group that views `open` has ended. A sync then moves a claim from there to a folder
that he views by another group, and he reads it. With HOW=authoritative it is his own viewer row that has ended, in a
source that syncs with --authoritative.

Promise 9: "A revocation or an end. Whoever it keeps from a text when a load moves that stays out."
reference/limiting-access.md states both cases; the contract has no such exception. Cause: departures freeze only
viewers' ends, and spare an owner's (store/permissions/departures_freeze.go readExclusions, spares). CONTROL=1 ends
his viewer row, in a plain sync.
"""

import os

from lib import Cluster, doc, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
how = "viewer" if os.environ.get("CONTROL") else os.environ.get("HOW", "member")
ended = "group:claims,member,user:carl,2020-01-01" if how == "member" else "folder:open,viewer,user:carl,2020-01-01"


def sync(folder):
    rows = [
        f"doc:CLM-1,parent,folder:{folder},",
        ended,
        "group:claims,member,user:ana,",
        "group:all,member,user:carl,",
        "folder:open,viewer,group:claims,",
        "folder:closed,viewer,group:all,",
    ]
    c.cli(
        "sync",
        "--source",
        "claims",
        write("acl.csv", "object,relation,subject,until\n" + "\n".join(rows) + "\n"),
        *["--authoritative"] * (how == "authoritative"),
    )


sync("open")
c.put(doc("CLM-1", "The claimant has a heart condition."))
assert c.sees("ana", "CLM-1") and not c.sees("carl", "CLM-1")
sync("closed")
reads = c.sees("carl", "CLM-1")
finish(reads, f"the contractor reads the moved claim: {reads}")
