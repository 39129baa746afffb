"""L1, docs/search.md: only over 256 identifiers are refused, and a sum is none. A pasted table with 300 prices such as
$12.25 is refused for its "claim numbers", in hybrid search too. CONTROL=1 gives the prices thousands.
"""

import os

from lib import Cluster, add, doc, finish, port

c = Cluster(port(8240), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
tokens = [
    c.perms(add("doc:rates", "viewer", "user:ana"))["token"],
    c.put(doc("rates", "The premiums for flood cover"))["token"],
]
prices = " ".join(f"${'1,0' if os.environ.get('CONTROL') else ''}{10 + n // 9}.{n % 9 + 1}5" for n in range(300))
reply = c.search("ana", "flood premiums " + prices, *tokens, wait=True, check=False)
finish("code" in reply, reply.get("message") or f"{len(reply.get('results', []))} result")
