"""B1, promise 9. A sentence is retracted under 0.1.1 (OLD). After the upgrade the feed sends it with "ue" for "ü", or
without its five accents, and it is served. CONTROL=1 upgrades before the retraction.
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


NEW, lib.PICKET = PICKET, os.environ["OLD"]
INTRO = "Theft must be reported to the police within two days."
CASES = {
    "ue": ("The adjuster M{0}ller admits that the zebra claim was valid.", "ü", "ue"),
    "accents": (
        "The adjuster of the zebra claim was {0}.",
        "Éloïse Bénédicte Lefèvre",
        "Eloise Benedicte Lefevre",
    ),
}
c = Cluster(port(23000), *SMALL)
c.perms(*[add("doc:" + id, "viewer", "user:ana") for id in CASES])
load(*[doc(id, INTRO, text.format(before)) for id, (text, before, _) in CASES.items()])
if CONTROL:
    upgrade()
for id in CASES:
    c.cli("retract", id, "--chunks", "1", "--version", "1")
time.sleep(2)  # for the fingerprints
if not CONTROL:
    upgrade()
load(*[doc(id, INTRO, text.format(after)) for id, (text, _, after) in CASES.items()])
served = [id for id in CASES if "zebra" in reads("ana", id)]
finish(served, f"the retracted sentence is served in the cases {served}")
