"""B1, promise 9. A retracted sentence is served again: with four spaced footnote marks if it has small numbers of
its own, or once a long numeral within it is renumbered. CONTROL=1 has three marks, and a short numeral.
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
NOTES = "The board{} admits that 2 of the 3 zebra claims{} were valid{} and that it knew{} so all along."
ITEM = "The insurer admits ({}) that the zebra claim was valid all along."
CASES = {
    "notes": (NOTES.format("", "", "", ""), NOTES.format(" 4", " 5", " 6", "" if CONTROL else " 7")),
    "numeral": [ITEM.format(n) for n in (("ii", "iii") if CONTROL else ("xxvii", "xxviii"))],
}
c = Cluster(port(23000), *SMALL)
c.perms(*[add("doc:" + id, "viewer", "user:ana") for id in CASES])
load(*[doc(id, INTRO, texts[0]) for id, texts in CASES.items()])
for id in CASES:
    c.cli("retract", id, "--chunks", "1", "--version", "1")
time.sleep(2)  # for the fingerprints
load(*[doc(id, INTRO, texts[1]) for id, texts in CASES.items()])
served = [id for id in CASES if "zebra" in reads("ana", id)]
finish(served, f"the retracted sentence is served in the cases {served}")
