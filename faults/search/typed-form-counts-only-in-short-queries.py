"""A chunk with the word as typed ranks above one with another form only in a short query, as docs/search.md says.

Cause: text/keyword/score.go looks at forms only if the query is short. CONTROL=1 asks for the word alone.
"""

import os

from lib import Cluster, add, doc, finish, port

c = Cluster(port(21000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
tokens = [c.perms(add("doc:a", "viewer", "user:ana"))["token"], c.put(doc("a", "insurance", "insurer"))["token"]]
text = "insurer" if os.environ.get("CONTROL") else "insurer flood roof cellar garage"
query = {"user": "ana", "text": text, "mode": "SEARCH_MODE_KEYWORD", "at_least": tokens, "wait_for_index": True}
scores = {result["text"]: result["score"] for result in c.call("SearchService/Search", query)["results"]}
finish(scores["insurer"] <= scores["insurance"], f"the scores are {scores}")
