"""B1, promise 9. A sentence with small numbers is retracted under 0.1.2 (PREVIOUS). After the upgrade the operator
ends the doubt for a correction. The sentence then comes back with four footnote marks, and is served. CONTROL=1 has
three marks.
"""

import json
import os
import time

import lib
from lib import PICKET, Cluster, add, doc, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def upgrade():
    c.stop(*c.nodes)
    lib.PICKET = NEW
    c.start(*c.nodes)
    c.healthy()


def load(texts, *flags):
    r = c.cli("import", write("feed.jsonl", json.dumps(doc("policy", *texts)) + "\n"), *flags, check=False)
    say("import exits", r.returncode, "|", r.text)
    return r


def reads(word):
    return word in str(c.get("ana", "policy").get("document"))


INTRO = "The premises were inspected on a dry morning in the presence of both parties."
WRONG = "The board{} admits that 2 of the 3 zebra claims{} were valid{} and that it knew{} so all along."
RIGHT = "Liability for this loss is still under review."
NEW, lib.PICKET = PICKET, os.environ["PREVIOUS"]
c = Cluster(port(23000), *SMALL)
c.perms(add("doc:policy", "viewer", "user:ana"))
load([INTRO, WRONG.format("", "", "", "")])
c.cli("retract", "policy", "--chunks", "1", "--version", "1")
time.sleep(2)  # for the fingerprints
upgrade()
load([INTRO, RIGHT], "--end-doubt")
assert reads("Liability") and not reads("zebra")
load([INTRO, RIGHT, WRONG.format(" 4", " 5", " 6", "" if CONTROL else " 7")])
finish(reads("zebra"), f"the retracted sentence is served: {reads('zebra')}")
