"""Two clusters that differ only in what the user may not see must give the same answer. While a large retraction's
values wait to be compared with the retracted text, a search is partial if its filter meets one that it can't compare
within two seconds. So the flag confirms a guess at a short value. CONTROL=1 retracts from small documents.
"""

import os

from lib import Cluster, add, doc, finish, port

SECRET = "Annemarie Quillfeather"

c = Cluster(port(32120), "--shards", "1", "--replicas", "1", "--gateways", "1")
ids = [f"d{i}" for i in range(40)]
bulk = [] if os.environ.get("CONTROL") else ["hail" + " " * 1_000_000] * 4
tokens = [c.perms(*[add("doc:" + name, "viewer", "user:ana") for name in ids])["token"]]
for name in ids:
    tokens[1:] = [c.put(doc(name, "storm", SECRET, *bulk, metadata={"informant": SECRET}))["token"]]
query = {"user": "ana", "text": "storm", "limit": 40}
c.call("SearchService/Search", {**query, "at_least": tokens, "wait_for_index": True})

retractions = [{"document_id": name, "chunks": [1], "expected_version": 1} for name in ids]
c.call("DocumentService/RetractDocuments", {"retractions": retractions})
wrong, right = (
    c.call("SearchService/Search", {**query, "filter": {"informant": guess}}).get("partial", False)
    for guess in ("Jan Kowalski", SECRET)
)
finish(wrong != right, f"partial is {wrong} for a wrong guess, and {right} for the right one")
