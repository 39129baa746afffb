"""B1, promise 9. 0.1.2 (PREVIOUS) retracts a row whose other cells have over 24 letters. After the upgrade its
remark is loaded as a plain sentence, and served. CONTROL=1 upgrades before the retraction.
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


def reads(user, id):
    return json.dumps(c.get(user, id).get("document", {}), ensure_ascii=False)


def load(*docs):
    r = c.cli("import", write("feed.jsonl", "".join(json.dumps(d) + "\n" for d in docs)), check=False)
    say("import exits", r.returncode, "|", r.text)


NEW, lib.PICKET = PICKET, os.environ["PREVIOUS"]
INTRO = "The premises were inspected on a dry morning in the presence of both parties."
REMARK = "The adjuster suspects that Hollis started the fire himself, and recommends that the police be informed."
c = Cluster(port(23000), *SMALL)
c.perms(add("doc:claim", "viewer", "user:ana"))
load(doc("claim", INTRO, "Claim 17 | Commercial property | Under investigation | " + REMARK))
if CONTROL:
    upgrade()
c.cli("retract", "claim", "--chunks", "1", "--version", "1")
time.sleep(2)  # for the fingerprints
if not CONTROL:
    upgrade()
load(doc("claim", INTRO, REMARK))
served = "Hollis" in reads("ana", "claim")
finish(served, f"the retracted remark is served: {served}")
