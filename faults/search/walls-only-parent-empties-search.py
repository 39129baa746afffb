"""Promises 5 and 6 (what was written becomes searchable), S1 (whose exception admits this). 20,000 chunks lie behind a
wall that comes by parent_walls, and rank above the 20 that Ben may see. On a healthy cluster his search is empty and
`partial`. CONTROL=1 uses a plain parent.
"""

import json
import os

from lib import Cluster, doc, finish, port, write

c = Cluster(port(32480), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
how = "parent" if os.environ.get("CONTROL") else "parent_walls"
N = 20000
rows = (
    ["folder:legal,viewer,user:lee", "folder:legal,blocked,user:ben"]
    + [f"doc:w{i},{how},folder:legal\ndoc:w{i},viewer,user:ben" for i in range(N)]
    + [f"doc:o{i},viewer,user:ben" for i in range(20)]
)
docs = [doc(f"w{i}", "flood claim") for i in range(N)] + [
    doc(f"o{i}", "flood claim and a good many other words about the cellar") for i in range(20)
]
c.cli(
    "import",
    "--allow-unknown",
    write("p.csv", "object,relation,subject\n" + "\n".join(rows) + "\n"),
    write("d.jsonl", "".join(json.dumps(d) + "\n" for d in docs)),
)
c.healthy()
out = []
for mode in ("KEYWORD", "VECTOR"):
    r = c.call(
        "SearchService/Search", {"user": "ben", "text": "flood claim", "mode": "SEARCH_MODE_" + mode}, check=False
    )
    out.append((mode, len(r.get("results", [])), r.get("partial", False), r.get("message")))
finish(any(n < 10 for _, n, _, _ in out), f"(mode, results, partial): {out}")
