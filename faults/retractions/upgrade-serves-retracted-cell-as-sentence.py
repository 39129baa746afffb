"""B1, promise 9, I13. bf3c720 retracts a row. After the upgrade its remark is served again: loaded as a plain sentence,
or put or loaded in a changed row after a version without the row. CONTROL=1 upgrades before the retraction.
"""

import json
import os
import time

import lib
from lib import PICKET, add, doc, finish, write
from reports import small

NEW, lib.PICKET, CONTROL = PICKET, os.environ["PREVIOUS"], os.environ.get("CONTROL")
INTRO = "The premises were inspected on a dry morning in the presence of both parties."


def remark(id):
    return (
        f"The adjuster suspects that Hollis started the {id} fire himself, and recommends that the police be informed."
    )


def row(id, state):
    return f"Claim 17 | {state} | {remark(id)}"


def load(*docs):
    c.cli("import", write("feed.jsonl", "".join(json.dumps(d) + "\n" for d in docs)), check=False)


def upgrade():
    c.stop(*c.nodes)
    lib.PICKET = NEW
    c.start(*c.nodes)
    c.healthy()


IDS = ["sentence", "put", "later"]
c = small()
c.perms(*[add("doc:" + id, "viewer", "user:ana") for id in IDS])
load(*[doc(id, INTRO, row(id, "Open")) for id in IDS])
if CONTROL:
    upgrade()
for id in IDS:
    c.cli("retract", id, "--chunks", "1", "--version", "1")
time.sleep(1)
if not CONTROL:
    upgrade()
load(doc("sentence", INTRO, remark("sentence")), doc("later", INTRO), doc("put", INTRO))
load(doc("later", INTRO, row("later", "Closed")))
c.put(doc("put", INTRO, row("put", "Closed")), check=False)
back = [id for id in IDS if "Hollis" in json.dumps(c.get("ana", id)["document"])]
finish(back, f"the retracted remark is served from {back}")
