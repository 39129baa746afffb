"""Ana may see a chunk with the policy number POL123456A, and searches for pol*. If any other document of the shard has
POL123456, even one that she may not see, her chunk is left out, and the answer is partial, for good. No node is down
or behind. So the search fails, and it also tells her, or a key that is held to a folder, that a hidden document has
that number.

Promise: 7 (full answers); reference/search.md, "Two clusters that differ only in what the user may not see give the
same answer". Cause: Sieve.gatherPrefix (internal/index/inverted/prefix.go) joins the postings of all the segment's
words with the prefix. POL123456A has a posting "in part" of the term POL123456, which counts once some row lists
that word. Condition.prefixPosting (internal/text/keyword/prefix.go) takes only the chunk's own words. So the two
scores differ, and openWinners (gateway/read/search/open.go) drops the chunk as lost. CONTROL=1 gives the hidden
document another number.
"""

import os
import time

from lib import Cluster, add, doc, finish, port

CONTROL = os.environ.get("CONTROL")
c = Cluster(port(9300), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
tokens = [
    c.perms(add("doc:hers", "viewer", "user:ana"), add("doc:hidden", "viewer", "user:ben"))["token"],
    c.put(
        doc("hers", "Policy POL123456A was renewed."),
        doc("hidden", f"Fraud is suspected on {'POL777777' if CONTROL else 'POL123456'}."),
    )["token"],
]
assert c.texts("ana", "POL123456A", *tokens, wait=True)
for _ in range(5):
    found = c.search("ana", "pol*")
    if found.get("results") and not found.get("partial"):
        finish(False, "pol* finds her chunk")
    time.sleep(1)
finish(
    True,
    f"on a healthy cluster pol* gives {len(found.get('results', []))} results and partial={found.get('partial')}, because of a document that she may not see",
)
