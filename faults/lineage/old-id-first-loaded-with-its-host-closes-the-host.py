"""L1; docs/permissions.md: an id in service loses only the viewers "that would add to the text's readers". One import
brings a new note, its row, and a handbook in the same folder that names it in moved_from. Everybody loses the handbook,
though all can read the note. So does an unchanged document whose moved_from names a number from before Picket, once a
newcomer gets that number.

With CONTROL=1 the note's row comes a night earlier, and the newcomer has another number.
"""

import json
import os

from lib import Cluster, doc, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def load(*docs, rows=()):
    files = [write("feed.jsonl", "".join(json.dumps(d) + "\n" for d in docs))]
    if rows:
        files.append(write("acl.csv", "object,relation,subject\n" + "".join(r + "\n" for r in rows)))
    say(c.cli("import", "--source", "feed", *files).text)


def reads(id):
    return json.dumps(c.get("ana", id).get("document", {}))


BOOK, NOTE, OTHER = (
    "Complain within six months of the letter.",
    "The office is shut on Friday.",
    "A vase fell off the shelf.",
)
rows = ["folder:staff,viewer,user:ana", "doc:book,parent,folder:staff", "doc:policy,parent,folder:staff"]
note = ["doc:note,parent,folder:staff"]
policy = doc("policy", "The cover for the house at Mill Lane.", moved_from=["17"])
load(doc("book", BOOK), policy, rows=rows + note * CONTROL)
assert c.sees("ana", "book") and c.sees("ana", "policy")
newcomer = "18" if CONTROL else "17"
for _ in range(2):
    docs = doc("note", NOTE), doc("book", BOOK, NOTE, moved_from=["note"]), policy, doc(newcomer, OTHER)
    load(*docs, rows=rows + note + [f"doc:{newcomer},parent,folder:staff"])
hidden = [id for id in ("note", "book", "policy", newcomer) if not c.sees("ana", id)]
finish(hidden, f"all four are in ana's folder, and these are hidden from her: {hidden}")
