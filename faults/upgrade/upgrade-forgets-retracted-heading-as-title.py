"""S7. A heading is retracted under 0.1.2 (PREVIOUS), while a served table of contents has it too. After the upgrade
a load brings the same page, and then one with neither chunk. The title is served. CONTROL=1 retracts after the
upgrade.
"""

import json
import os
import time

import lib
from lib import PICKET, Cluster, add, doc, finish, port, write

CONTROL = bool(os.environ.get("CONTROL"))
TITLE, INTRO = "Quillon staged the fire", "General words about the household."
PAGE = [INTRO, f"## {TITLE}\n\nThe police have been told.", "Contents: " + TITLE]


def load(*texts):
    c.cli("import", write("feed.jsonl", json.dumps(doc("page", *texts, title=TITLE)) + "\n"))


def retract():
    c.cli("retract", "page", "--chunks", "1", "--version", "1")
    time.sleep(2)  # for the fingerprints


lib.PICKET = os.environ["PREVIOUS"]
c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.perms(add("doc:page", "viewer", "user:ana"))
load(*PAGE)
if not CONTROL:
    retract()
c.stop(*c.nodes)
lib.PICKET = PICKET
c.start(*c.nodes)
c.healthy()
if CONTROL:
    retract()
load(*PAGE)
load(INTRO)
title = c.get("ana", "page")["document"].get("title")
finish(title == TITLE, f"the title is {title!r}")
