"""A correction after "Ltd.", "Mr." or an ellipsis within a retracted sentence is held back until it is reinstated.
CONTROL=1 has no such sign.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
TEXTS = (
    ["The insurer has agreed to pay Acme Limited the sum of {} pounds."]
    if CONTROL
    else [
        "The insurer has agreed to pay Acme Ltd. the sum of {} pounds.",
        "The insurer has agreed to pay Mr. Hollis the sum of {} pounds.",
        "The wording covers fire, flood … Acme pays {} pounds.",
    ]
)
VALUE = "x"
wrong = []
for i, text in enumerate(TEXTS):
    id = f"p{i}"
    c.perms(add("doc:" + id, "viewer", "user:ana"))
    for night, word in enumerate(["4000", "7500"]):
        page = doc(id, "General words about the household.", text.format(word), metadata={"s": VALUE})
        c.cli("import", write("feed.jsonl", json.dumps(page) + "\n"))
        if night == 0:
            c.cli("retract", id, "--chunks", "1", "--version", "1")
    if "7500" not in json.dumps(c.get("ana", id)["document"]):
        wrong.append(text)
finish(wrong, f"held back: {wrong}")
