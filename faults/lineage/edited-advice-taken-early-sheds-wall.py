"""A feed moves walled a to b, and b to c, but c's line comes a night early. c has a's advice with a word added.
Ana reads the advice in c. CONTROL=1 imports b's line first.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, say, write

c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
ADVICE = ["Counsel advises settling for two million.", "Our own surveyor missed the faulty sprinklers."]
PUBLIC = "Complain within six months of the letter."
OWN = "The leaflet explains how to make a claim online."


def load(*docs):
    say(c.cli("import", "--source", "feed", write("feed.jsonl", "".join(json.dumps(d) + "\n" for d in docs))).text)


c.perms(add("folder:open", "viewer", "user:ana"), *[add("doc:" + id, "parent", "folder:open") for id in "abc"])
load(doc("a", *ADVICE), doc("b", PUBLIC), doc("c", OWN))
c.perms(add("doc:a", "blocked", "user:ana"))
lines = [
    doc("c", PUBLIC, ADVICE[0].replace("advises", "now advises"), moved_from=["b"]),
    doc("b", *ADVICE, moved_from=["a"]),
]
for line in reversed(lines) if os.environ.get("CONTROL") else lines:
    load(line)
seen = "two million" in str(c.get("ana", "c"))
finish(seen, f"ana reads counsel's advice in c: {seen}")
