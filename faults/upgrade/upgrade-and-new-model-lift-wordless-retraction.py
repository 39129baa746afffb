"""Promise 9. 0.1.2 (PREVIOUS) retracts a chunk that has only a vector. After the upgrade `--reinstate-unknown`, which
"leaves the chunk itself retracted", ends the doubt. The model is changed by the book, and the next import serves
that chunk. CONTROL=1 upgrades before the retraction.
"""

import json
import os
import random
import time

import lib
from lib import PICKET, ROOT, Cluster, add, finish, port, say, write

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


def claim(model):
    r = random.Random(model)
    text, photo = ([r.gauss(0, 1) for _ in range(64)] for _ in range(2))
    picture = {"vector": photo, "metadata": {"image": "ward.jpg"}}
    return {"id": "claim", "chunks": [{"text": "The cellar was flooded.", "vector": text}, picture]}


c = old = Cluster(port(23000), *SMALL, "--dimensions", "64", "--embedding-model", "first", name="a")
c.perms(add("doc:claim", "viewer", "user:ana"))
load(claim("first"))
assert "ward.jpg" in reads("ana", "claim")
if CONTROL:
    upgrade()
c.cli("retract", "claim", "--chunks", "1", "--version", "1")
time.sleep(2)  # for the fingerprints
if not CONTROL:
    upgrade()
rest = {"id": "claim", "chunks": claim("first")["chunks"][:1]}
c.cli("import", write("rest.jsonl", json.dumps(rest) + "\n"), "--reinstate-unknown")
assert "ward.jpg" not in reads("ana", "claim")
c.cli("backup", ROOT + "/backup")
c.stop(*c.nodes)
c = Cluster(port(23000) + 10, *SMALL, "--dimensions", "64", "--embedding-model", "second", name="b")
c.cli("restore", ROOT + "/backup")
c.cli("catch-up", old.dir + "/data")
c.cli("release")
c.healthy()
load(claim("second"))
served = "ward.jpg" in reads("ana", "claim")
finish(served, f"the retracted chunk is served: {served}")
