"""S7. Metadata that repeats a retracted chunk is still returned: its heading as a value, its first 100 letters as a
summary, a short cell, or the whole chunk as a key. CONTROL=1 makes each value the whole chunk.
"""

import json
import os
import time

from lib import add, doc, finish
from reports import small

CONTROL = os.environ.get("CONTROL")
S = "The adjuster suspects that Hollis started the warehouse fire himself, and recommends that the police be informed."
CASES = {
    "heading": (
        "## Hollis fraud investigation\n\nThe adjuster suspects that he started the fire himself.",
        {"section": "Hollis fraud investigation"},
    ),
    "summary": (S, {"summary": S[:100] + "…"}),
    "cell": ("Claim 17 | Hollis HIV positive | Open", {"remark": "Hollis HIV positive"}),
    "key": (S, {S: "yes"}),
}
c = small()
for id, (text, metadata) in CASES.items():
    c.perms(add("doc:" + id, "viewer", "user:ana"))
    c.put(doc(id, "The premises were inspected.", text, metadata={"all": text} if CONTROL else metadata))
    c.cli("retract", id, "--chunks", "1", "--version", "1")
time.sleep(2)
left = [id for id in CASES if "Hollis" in json.dumps(c.get("ana", id)["document"])]
finish(left, f"retracted words are returned as metadata of {left}")
