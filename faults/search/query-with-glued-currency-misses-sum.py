"""A search for GBP1,250 misses "GBP 1,250", though an amount's spelling shouldn't matter. CONTROL=1 types the space
in the query too.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
QUERY = "GBP 1,250" if CONTROL else "GBP1,250"
c.perms(add("doc:claim", "viewer", "user:ana"))
c.cli("import", write("feed.jsonl", json.dumps(doc("claim", "We paid GBP 1,250 for the roof.")) + "\n"))
reply = c.call("SearchService/Search", {"user": "ana", "text": QUERY, "mode": "SEARCH_MODE_KEYWORD"})
assert not reply.get("partial"), reply
finish(not reply.get("results"), f"{QUERY} has {len(reply.get('results', []))} results")
