"""a is retracted, and is merged into b and b into c, but c's line comes in an earlier import than b's. In between,
b gains a's text without naming a. Ana reads the half of it that c has. CONTROL=1 has nothing in between.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, say, write

SECRET = "Counsel advises settling for two million."
REST = "The board has been told of the weakness of our defence."
PUBLIC = "Complain within six months of the letter."
OWN = "The leaflet explains how to make a claim online."
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def load(*docs):
    say(c.cli("import", "--source", "feed", write("feed.jsonl", "".join(json.dumps(d) + "\n" for d in docs))).text)


load(doc("a", SECRET, REST), doc("b", PUBLIC), doc("c", OWN))
c.perms(add("folder:open", "viewer", "user:ana"), add("folder:legal", "viewer", "user:ben"))
rows = "object,relation,subject\ndoc:a,parent,folder:open\ndoc:b,parent,folder:open\ndoc:c,parent,folder:open\n"
c.cli("import", "--source", "feed", write("acl.csv", rows))
c.cli("retract", "a")
assert c.sees("ana", "c") and not c.sees("ana", "a")
load(doc("c", OWN, PUBLIC, SECRET, moved_from=["b"]))

if not os.environ.get("CONTROL"):
    load(doc("b", PUBLIC, SECRET, REST))
load(doc("b", PUBLIC, SECRET, REST, moved_from=["a"]))
served = [id for id in "bc" if SECRET in json.dumps(c.get("ana", id))]
finish(served, f"ana reads counsel's advice in {served}")
