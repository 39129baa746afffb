"""With the rule "United Kingdom, UK", a search for UK finds a chunk that says "U.K.", but a search for United Kingdom
doesn't, and its answer is not partial.

Promise: search.md, "Each synonym of a rule finds the others"; reference/search.md, "UK and U.K. find each other".
Cause: expander.add (internal/text/keyword/synonym.go) takes the two terms that Parse gives "UK" for several words,
and makes a phrase of it. CONTROL=1 has the chunk say "UK".
"""

import os

from lib import Cluster, add, doc, finish, port

c = Cluster(port(9300), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.cli("synonyms", "add", "United Kingdom", "UK")
tokens = [
    c.perms(add("doc:a", "viewer", "user:ana"))["token"],
    c.put(doc("a", f"Only the {'UK' if os.environ.get('CONTROL') else 'U.K.'} is covered."))["token"],
]
assert c.texts("ana", "UK", *tokens, wait=True)
found = c.search("ana", "United Kingdom")
finish(not found.get("results"), f"{len(found.get('results', []))} results: {found.get('interpreted')}")
