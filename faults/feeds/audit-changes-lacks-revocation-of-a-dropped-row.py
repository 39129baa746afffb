"""HR drops Dee's row, and a person then revokes it too, to keep her out. The revocation takes effect: when the row
returns it is held back, "closed by hand". But the command said "Nothing changed", and `audit changes` has no line
for it, so nobody can learn who closed it, or when.

reference/audit.md: `audit changes` says "who granted, revoked ..."; promise 8 counts a write that changed nothing.
Cause: only facts are described, and not pins (gateway/audit/describe.go describeChange). CONTROL=1 revokes before HR
drops the row.
"""

import csv
import os

from lib import Cluster, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def sync(*users):
    return c.cli(
        "sync",
        "--source",
        "hr",
        write("hr.csv", "object,relation,subject\n" + "".join(f"group:claims,member,user:{u}\n" for u in users)),
    )


steps = [lambda: sync("ben", "cleo"), lambda: c.cli("revoke", "group:claims", "member", "user:dee")]
sync("dee", "ben", "cleo")
for step in steps[::-1] if os.environ.get("CONTROL") else steps:
    step()
is_held = "closed by hand" in sync("dee", "ana", "ben", "cleo").text
makers = [
    (row["action"], row["made by"])
    for row in csv.DictReader(c.cli("audit", "changes", "--csv", "user:dee").stdout.splitlines())
]
finish(
    is_held and not any(maker == "hand" for _, maker in makers),
    f"held back for a person's revocation: {is_held}; the history: {makers}",
)
