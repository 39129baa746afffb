"""A conflict of interest ends, so the claims system drops its wall, which is listed for `picket lift`. Before anyone
has lifted it, the feed renumbers the claim. The list still has one row, for the old id, which nobody can read.
Lifting it says "Lifted: 1", and then "Nothing is held back". The user stays walled off from the claim for good, by a
row that no person set, no feed has, and no list shows.

docs/permissions.md: a wall that the file lacks stays, and "the load lists what it held back"; `lift` applies it. A
kept wall is listed again at the new id. Cause: a feed's wall is copied to the new id as made by hand, without its
request (store/permissions/carry.go carrySlot). CONTROL=1 keeps the id.
"""

import json
import os

from lib import Cluster, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def night(id, *rows, **move):
    rows = [f"doc:{id},parent,folder:claims", *rows, "folder:claims,viewer,user:ana", "folder:claims,viewer,user:ben"]
    c.cli("sync", "--source", "claims", write("acl.csv", "object,relation,subject\n" + "\n".join(rows) + "\n"))
    c.cli(
        "sync",
        "--source",
        "claims",
        write("claims.jsonl", json.dumps({"id": id, "text": "Water entered the cellar.", **move}) + "\n"),
    )


night("OLD-1", "doc:OLD-1,blocked,user:ben")
night("OLD-1")
id = "OLD-1" if os.environ.get("CONTROL") else "CLM-2027-1"
if id != "OLD-1":
    night(id, moved_from=["OLD-1"], moved_at="2026-01-08T02:00:00Z")
lifted = c.cli("lift", "--all").text
night(id)
assert c.sees("ana", id)
reads, listed = c.sees("ben", id), c.cli("lift").text
finish(not reads and "user:ben" not in listed, f"ben reads: {reads}; lift --all said {lifted!r}, and now {listed!r}")
