"""Promise 7 (S4): a query of over 16 terms "may be cut to its 16 weightiest, never dropping a phrase or an identifier".

A pasted paragraph names a clause, a form or an email address. Searched for alone, each is treated as an identifier, and
matches only whole. In the long query it is cut like any word, and the chunks that cite it are missing, without
`partial`. Only identifiers with five digits, or three and a letter, are kept. CONTROL=1 uses such identifiers.
"""

import os

from lib import Cluster, add, doc, finish, port, say

IDS = ["CLM-2026-004417", "512(f)"] if os.environ.get("CONTROL") else ["12(b)", "4.2.1", "HO-3", "ana@larkmoor.example"]
WORDS = """roof gutter chimney boiler cellar carpet plaster ceiling window garden fence garage kitchen bathroom
    wiring tenant landlord surveyor plumber invoice""".split()
c = Cluster(port(7510), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
docs = [doc("note-" + w, "A note about the " + w) for w in WORDS]
docs += [doc(f"cites-{i}-{n}", f"Please see {name} first") for i, name in enumerate(IDS) for n in range(3)]
granted = c.perms(*[add("doc:" + d["id"], "viewer", "user:ana") for d in docs])["token"]
stored = c.put(*docs)["token"]


def citing(i, text):
    reply = c.search("ana", text, granted, stored, wait=True, limit=100)
    assert not reply.get("partial")
    return sum(r["documentId"].startswith(f"cites-{i}-") for r in reply.get("results", []))


dropped = []
for i, name in enumerate(IDS):
    alone, among = citing(i, name), citing(i, name + " " + " ".join(WORDS))
    say(f"{name}: {alone} of 3 chunks alone, {among} of 3 with {len(WORDS)} other words")
    assert alone == 3
    if among < 3:
        dropped.append(name)
finish(dropped, f"identifiers dropped from a long query: {dropped}")
