"""After the upgrade, the rest of a split that 0.3.0 loaded is hidden from those who may not read the other part.

Cause: 0.3.0 didn't record that its line named its own id.
CONTROL=1 has the new release throughout. PREVIOUS is 0.3.0.
"""

import json
import os

import lib
from lib import PICKET, Cluster, add, doc, finish, port, write

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CONTROL = os.environ.get("CONTROL")
SECRET = "Quill started the fire in the warehouse himself, as the police have found."


def feed(cluster, *lines):
    cluster.cli("import", write("feed.jsonl", "".join(json.dumps(line) + "\n" for line in lines)))


def moved(day, *origins):
    return {"moved_from": origins, "moved_at": f"2026-01-0{day}T02:00:00Z"}


if not CONTROL:
    lib.PICKET = os.environ["PREVIOUS"]
c = Cluster(port(7400), *SMALL)
ANNEX = "The invoice for the roof comes to nine hundred."
for name in ("draft", "claim", "annex"):
    c.perms(add("doc:" + name, "parent", "folder:" + name), add("folder:" + name, "viewer", "user:ana"))
c.perms(add("folder:claim", "viewer", "user:ben"))
feed(c, doc("draft", SECRET, ANNEX))
feed(c, doc("claim", SECRET, ANNEX, **moved(1, "draft")))
feed(c, doc("claim", SECRET, **moved(2, "claim")), doc("annex", ANNEX, **moved(2, "claim")))
assert c.sees("ben", "claim")
c.stop(*c.nodes)
lib.PICKET = PICKET
c.start(*c.nodes)
c.healthy()
c.cli("upgrade", "finalize")
finish(not c.sees("ben", "claim"), "the innocent reader has lost the claim")
