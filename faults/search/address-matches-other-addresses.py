"""S5: identifiers match whole, and keyword search returns only matches (S4).

A search for one person's email address also returns chunks that have only other people's, and marks a piece of those
as the match. CONTROL=1 gives the others addresses that share no piece with it.
"""

import os

from lib import Cluster, add, doc, finish, port

OTHERS = (
    ["joana@larkmoor.example"]
    if os.environ.get("CONTROL")
    else ["jo.ana@larkmoor.example", "mary-ana@larkmoor.example", "ana@larkmoor.example.org"]
)
c = Cluster(port(8240), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
docs = [doc(f"d{i}", f"Write to {address} today") for i, address in enumerate(["ana@larkmoor.example"] + OTHERS)]
tokens = [c.perms(*[add("doc:" + d["id"], "viewer", "user:bo") for d in docs])["token"], c.put(*docs)["token"]]
found = c.texts("bo", "ana@larkmoor.example", *tokens, wait=True)
assert "Write to ana@larkmoor.example today" in found
finish(len(found) > 1, f"a search for ana@larkmoor.example returns {found}")
