"""In a rolling upgrade, a gateway of 0.3.0 refuses a new gateway's page token after about 7,200 results (S10).

Cause: page.go's tokens have grown past 0.3.0's limit of 160 KiB. CONTROL=1 upgrades no gateway. PREVIOUS is 0.3.0.
"""

import os

import lib
from lib import PICKET, Cluster, add, doc, finish, port

lib.PICKET = os.environ["PREVIOUS"]
c = Cluster(port(21000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "2")
ids = [f"d{i}" for i in range(9)]
tokens = [c.perms(*[add("doc:" + d, "viewer", "user:ana") for d in ids])["token"], ""]
for d in ids:
    tokens[1] = c.put(doc(d, *[f"The flood clause {i}" for i in range(1000)]))["token"]
if not os.environ.get("CONTROL"):
    c.stop("gateway-0")
    lib.PICKET = PICKET
    c.start("gateway-0")
    c.healthy()
query = {"user": "ana", "text": "flood", "mode": "SEARCH_MODE_KEYWORD", "limit": 500, "at_least": tokens}
shown, r = 0, {"nextPageToken": ""}
while "nextPageToken" in r:
    request = {**query, "wait_for_index": True, "page_token": r["nextPageToken"]}
    r = c.call("SearchService/Search", request, gw=shown // 500 % 2, check=False)
    shown += len(r.get("results", []))
finish(shown != 9000, f"the pages gave {shown} of 9000 results. {r.get('message', '')}")
