"""The case "explain --at refuses the snapshot that who prints for FetchDocuments" (A9: "--at also takes the snapshot
token of any response"). CONTROL=1 reads with GetDocument.
"""

import json
import os

from lib import Cluster, add, doc, finish, port

small = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
control = os.environ.get("CONTROL")
c = Cluster(port(12000), *small)
c.put(doc("memo", "The reserve is two million."))
c.perms(add("doc:memo", "viewer", "user:ana"))
c.sees("ana", "memo") if control else c.call("ExportService/FetchDocuments", {"document_ids": ["memo"]})
showing = json.loads(c.cli("audit", "who", "--doc", "memo", "--json").stdout)["showings"][0]
r = c.cli("explain", "--user", "ana", "--doc", "memo", "--at", showing["snapshot"], check=False)
finish(r.returncode != 0, f"explain at the snapshot of a {showing['call']} exits {r.returncode}: {r.text[:200]}")
