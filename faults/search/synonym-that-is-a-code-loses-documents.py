"""A synonym is a code, as in "homeowners, HO-3", and a claim has that code in its metadata. A search for its claim
number or claimant finds it. Add the word "homeowners", and the claim, which is now the best match, is left out, and
the answer is partial, for good, on a healthy cluster. With require_complete, as in the LangChain retriever, it is
refused. And "homeowners" alone doesn't find the claim, though HO-3 does.

Promise: 7 (a query gets its best keyword matches exactly); search.md, "Each synonym of a rule finds the others".
Cause: expander.add (internal/text/keyword/synonym.go) doesn't copy QueryTerm.joined, so MayBeInValues is false and
shards skip the metadata's identifiers, while Scorer.Score at the gateway counts them. The scores differ, and
openWinners (gateway/read/search/open.go) drops the chunk. CONTROL=1 adds no synonym.
"""

import os

from lib import Cluster, add, doc, finish, port

c = Cluster(port(9300), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
if not os.environ.get("CONTROL") and c.cli("synonyms", "add", "homeowners", "HO-3", check=False).returncode:
    finish(False, "the rule is refused")
claim = doc(
    "claim",
    "A pipe burst in the kitchen.",
    metadata={"claim": "CLM-2026-004417", "claimant": "Jan Kowalski", "form": "HO-3"},
)
tokens = [c.perms(add("doc:claim", "viewer", "user:ana"))["token"], c.put(claim)["token"]]
assert c.texts("ana", "CLM-2026-004417", *tokens, wait=True) and c.texts("ana", "Kowalski") and c.texts("ana", "HO-3")
answers = {text: c.search("ana", text) for text in ("CLM-2026-004417 homeowners", "Kowalski homeowners pipe")}
lost = [
    f"{text!r} gives {len(a.get('results', []))} results, partial={a.get('partial')}"
    for text, a in answers.items()
    if not a.get("results") or a.get("partial")
]
finish(lost, "; ".join(lost) or "both searches find the claim")
