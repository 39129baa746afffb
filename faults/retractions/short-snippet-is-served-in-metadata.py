"""A metadata value that has under six words of a retracted sentence among others is served.
CONTROL=1 quotes seven.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
TEXTS = (
    ["Zebediah Hollis forged invoices for the roof in March. It is {}."]
    if CONTROL
    else ["Zebediah Hollis forged invoices for the roof in March. It is {}."]
)
VALUE = (
    "Preview: Zebediah Hollis forged invoices for the roof…" if CONTROL else "Preview: Zebediah Hollis forged invoices…"
)
wrong = []
for i, text in enumerate(TEXTS):
    id = f"p{i}"
    c.perms(add("doc:" + id, "viewer", "user:ana"))
    for night, word in enumerate(["open", "closed"]):
        page = doc(id, "General words about the household.", text.format(word), metadata={"s": VALUE})
        c.cli("import", write("feed.jsonl", json.dumps(page) + "\n"))
        if night == 0:
            c.cli("retract", id, "--chunks", "1", "--version", "1")
    if "Zebediah" in json.dumps(c.get("ana", id)["document"]):
        wrong.append(text)
finish(wrong, f"its snippet is served: {wrong}")
