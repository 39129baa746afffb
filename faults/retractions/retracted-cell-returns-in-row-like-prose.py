"""A retracted cell in small letters returns when another cell changes, if only commas and spaces part them and the row
has no number first. CONTROL=1 parts them with bars.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
TEXTS = (
    ["Hollis | {} | suspected of staging the fire | 2500"]
    if CONTROL
    else ["Hollis, {}, suspected of staging the fire, 2500", "Note: suspected of staging the fire, status: {}"]
)
VALUE = "x"
wrong = []
for i, text in enumerate(TEXTS):
    id = f"p{i}"
    c.perms(add("doc:" + id, "viewer", "user:ana"))
    for night, word in enumerate(["open", "closed"]):
        page = doc(id, "General words about the household.", text.format(word), metadata={"s": VALUE})
        c.cli("import", write("feed.jsonl", json.dumps(page) + "\n"))
        if night == 0:
            c.cli("retract", id, "--chunks", "1", "--version", "1")
    if "staging" in json.dumps(c.get("ana", id)["document"]):
        wrong.append(text)
finish(wrong, f"served again: {wrong}")
