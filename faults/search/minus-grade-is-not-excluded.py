"""`-grade:A-` excludes nothing, though `-grade:A+` and `NOT grade:A-` work (docs/operators.md).

The parser takes it for plain words, and says so. CONTROL=1 writes NOT.
"""

import os

from lib import Cluster, add, doc, finish, port

c = Cluster(port(21000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
grades = ["A+", "A-", "B"]
tokens = [
    c.perms(*[add("doc:" + g, "viewer", "user:ana") for g in grades])["token"],
    c.put(*[doc(g, "flood", metadata={"grade": g}) for g in grades])["token"],
]
r = c.search("ana", "flood NOT grade:A-" if os.environ.get("CONTROL") else "flood -grade:A-", *tokens, wait=True)
found = sorted(x["documentId"] for x in r.get("results", []))
finish(found != ["A+", "B"], f"found {found}. {r.get('interpreted')}")
