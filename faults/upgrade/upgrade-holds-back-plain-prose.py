"""B8, I4. bf3c720 retracts a plain clause, and the source deletes it. After the upgrade every new or edited clause with
an early capital is held back, night after night, though it is no row and shares nothing with the retracted one.
CONTROL=1 upgrades before the retraction.
"""

import json
import os
import time

import lib
from lib import PICKET, add, doc, finish, write
from reports import small

NEW, lib.PICKET, CONTROL = PICKET, os.environ["PREVIOUS"], os.environ.get("CONTROL")
FIRST, SECRET = (
    "This agreement begins on the day of its signing.",
    "The adjuster suspects that he started the warehouse fire himself.",
)
MORE = [
    "Each month Acme shall deliver the goods within thirty days of each order.",
    "Neither Party may assign this agreement without the written consent of the other.",
]


def load(*texts):
    return c.cli("import", write("feed.jsonl", json.dumps(doc("a", *texts)) + "\n"), check=False)


def upgrade():
    c.stop(*c.nodes)
    lib.PICKET = NEW
    c.start(*c.nodes)
    c.healthy()


c = small()
c.perms(add("doc:a", "viewer", "user:ana"))
load(FIRST, SECRET)
if CONTROL:
    upgrade()
c.cli("retract", "a", "--chunks", "1", "--version", "1")
time.sleep(1)
if not CONTROL:
    upgrade()
load(FIRST, MORE[0])
load(FIRST, MORE[0])
r = load(FIRST, *MORE)
served = [k.get("text") for k in c.get("ana", "a")["document"]["chunks"]]
held = [t for t in MORE if t not in served]
finish(held, f"exit {r.returncode}; {len(held)} of 2 innocent clauses are held back: {r.text[-170:]!r}")
