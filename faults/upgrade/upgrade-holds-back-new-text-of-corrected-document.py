"""Promise 9. Under 0.1.2 (PREVIOUS) a clause is retracted and corrected. After the upgrade and an unchanged import,
the document gains an unrelated sentence. A plain put is refused, and an import holds the sentence back. CONTROL=1
upgrades before the retraction.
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


INTRO = "Theft must be reported to the police within two days."
WRONG = "The adjuster admits that the zebra claim was valid."
RIGHT = "Liability for this loss is still under review."
ADDED = "Bicycles are covered anywhere in Europe, provided that they were locked to something that cannot be moved."
NEW, lib.PICKET = PICKET, os.environ["PREVIOUS"]
c = Cluster(port(23000), *SMALL)
c.perms(add("doc:policy", "viewer", "user:ana"))
load([INTRO, WRONG])
if CONTROL:
    upgrade()
c.cli("retract", "policy", "--chunks", "1", "--version", "1")
time.sleep(2)  # for the fingerprints
load([INTRO, RIGHT])
if not CONTROL:
    upgrade()
load([INTRO, RIGHT])
assert reads("Liability")
put = c.put(doc("policy", INTRO, RIGHT, ADDED), check=False)
say(put)
load([INTRO, RIGHT, ADDED])
served = reads("Bicycles")
finish("code" in put or not served, f"the put gives {put.get('code', 'ok')}, and the new sentence is served: {served}")
