"""5,000 documents have the grade A+, and one has A-. The search grade:A- is refused as too costly.

Promise (docs/operators.md): keys can be sought and excluded; the limit "takes a very common phrase or form".

Cause: text/keyword/compile.go compiler.value has the values read for a grade, and each document that is ruled
out counts towards the 4,096. CONTROL=1 has 4,000 such documents.
"""

import os

from lib import Cluster, add, doc, finish, port

c = Cluster(port(21000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
docs = [
    doc(f"d{i}", "loan agreement", metadata={"party": "Bank of America NA", "grade": "A+"})
    for i in range(4000 if os.environ.get("CONTROL") else 5000)
]
docs.append(doc("x", "loan agreement of another kind", metadata={"party": "Barclays", "grade": "A-"}))
tokens = c.perms(*[add("doc:" + d["id"], "viewer", "user:ana") for d in docs])["token"], c.put(*docs)["token"]
got = {}
for text in ["grade:A-"]:
    r = c.search("ana", text, *tokens, wait=True, check=False)
    got[text] = r.get("code") or [x["documentId"] for x in r.get("results", [])]
finish(any(found != ["x"] for found in got.values()), str(got))
