"""B1, promise 9. A row with only a key, a state and an amount is retracted. Once the state changes, the row counts as
corrected, and the amount is served. CONTROL=1 has a remark in its place.
"""

import json
import os
import time

from lib import Cluster, add, doc, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def reads(user, id):
    return json.dumps(c.get(user, id).get("document", {}), ensure_ascii=False)


def load(*docs):
    r = c.cli("import", write("feed.jsonl", "".join(json.dumps(d) + "\n" for d in docs)), check=False)
    say("import exits", r.returncode, "|", r.text)


INTRO = "The premises were inspected on a dry morning in the presence of both parties."
ROWS = {"figure": "Claim 17 | {} | 250,000"}
if CONTROL:
    ROWS = dict.fromkeys(ROWS, "Claim 17 | {} | The informant is Zebediah Hollis")
c = Cluster(port(23000), *SMALL)
c.perms(*[add("doc:" + id, "viewer", "user:ana") for id in ROWS])
load(*[doc(id, INTRO, row.format("open")) for id, row in ROWS.items()])
for id in ROWS:
    c.cli("retract", id, "--chunks", "1", "--version", "1")
time.sleep(2)  # for the fingerprints
load(*[doc(id, INTRO, row.format("closed")) for id, row in ROWS.items()])
served = [id for id in ROWS if "closed" in reads("ana", id)]
finish(served, f"the retracted cell is served in the cases {served}")
