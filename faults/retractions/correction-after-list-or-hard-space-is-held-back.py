"""A corrected figure is held back, since "A,B,C", "n=120, p=0.03", a name with a dot, or an abbreviation before a
no-break space cuts its retracted sentence into cells or sentences. CONTROL=1 has no such signs.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
TEXTS = [
    "The excess for all homes in zones A,B,C is {} pounds.",
    "The excess under sections 4(a),4(b),4(c) is {} pounds.",
    "The trial found a clear effect (n=120, p=0.03, mean={}).",
    "The limit in the file Policy.PDF is {} pounds.",
    "Die Selbstbeteiligung beträgt max.\u00a0EUR {}.",
    "The insurer pays for glass, tiles, equip., up to {} pounds.",
]
if CONTROL:
    TEXTS = [
        text[:-1].translate(str.maketrans(",=.", "   ")).replace("  ", " ").replace("  ", " ") + "." for text in TEXTS
    ]
CASES = [[text.format(n) for n in (4000, 7500)] for text in TEXTS]
wrong = []
for i, texts in enumerate(CASES):
    id = f"p{i}"
    c.perms(add("doc:" + id, "viewer", "user:ana"))
    for night, text in enumerate(texts):
        page = doc(id, "General words about the household.", text, "So is hail.")
        c.cli("import", write("feed.jsonl", json.dumps(page) + "\n"))
        if night == 0:
            c.cli("retract", id, "--chunks", "1", "--version", "1")
    if texts[1] not in [chunk.get("text") for chunk in c.get("ana", id)["document"]["chunks"]]:
        wrong.append(texts[1])
finish(wrong, f"{len(wrong)} of {len(CASES)} held back: {wrong}")
