"""On the night that a dozen temps leave, the export also suspends a dismissed handler and walls another off from a
claim. The sync is refused for its removals, and writes neither row, though they are stated and can't come from a
cut. Both users read on until somebody passes --max-removals.

docs/concepts.md: "A change that closes access applies at once". A stale file, and one with a bad row, do apply what
they close. The manual states "writes nothing", and the exit is 1. Cause: the refusal returns before restrictOnly
(ingest/importer/sync.go sync, checkComplete). CONTROL=1: the temps stay.
"""

import os

from lib import Cluster, doc, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def sync(rows):
    return c.cli(
        "sync", "--source", "hr", write("hr.csv", "object,relation,subject\n" + "\n".join(rows) + "\n"), check=False
    )


temps = [f"group:temps,member,user:t{i}" for i in range(12)]
rest = ["doc:CLM-1,viewer,group:claims", *(f"group:claims,member,user:{u}" for u in ["ana", "ben", *range(100)])]
sync(temps + rest).check_returncode()
c.put(doc("CLM-1", "The claimant has a heart condition."))
night = sync(["user:ana,suspended,true", "doc:CLM-1,blocked,user:ben", *temps * bool(os.environ.get("CONTROL")), *rest])
readers = [u for u in ("ana", "ben") if c.sees(u, "CLM-1")]
finish(bool(readers), f"exit {night.returncode}; the suspended and the walled user who read: {readers}")
