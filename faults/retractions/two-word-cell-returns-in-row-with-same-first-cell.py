"""S7, promise 9; docs/importing.md: "Two words beside a longer statement count only in a row with the same first cell".
A row with the flag 'Suspected arsonist' is retracted. It is served again under the same first cell, with a new remark,
if (a) the flag is the first cell, (b) the remark, with its full stop, now stands before the flag, or (c) the row now
follows others in a table without outer bars.

With CONTROL=1 only the remark changes, and the flag is the second cell.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def load(*docs, rows=()):
    files = [write("feed.jsonl", "".join(json.dumps(d) + "\n" for d in docs))]
    if rows:
        files.append(write("acl.csv", "object,relation,subject\n" + "".join(r + "\n" for r in rows)))
    say(c.cli("import", "--source", "feed", *files).text)


def reads(id):
    return json.dumps(c.get("ana", id).get("document", {}))


FIRST, FLAG = "The premises were inspected on Monday morning.", "Suspected arsonist"
OLD, NEW = "The adjuster visited the house on Tuesday.", "A second visit is planned for next month."
before, after = f"Quillon | {FLAG} | {OLD}", f"Quillon | {FLAG} | {NEW}"
cases = {
    "a": (f"{FLAG} | {OLD}", f"{FLAG} | {NEW}"),
    "b": (before, f"Quillon | {NEW} | {FLAG}"),
    "c": (before, "Name | Flag | Note\nAble | None | Paid in full\n" + after),
}
for id, (old, new) in cases.items():
    c.perms(add("doc:" + id, "viewer", "user:ana"))
    load(doc(id, FIRST, before if CONTROL else old))
    c.call(
        "DocumentService/RetractDocuments", {"retractions": [{"document_id": id, "chunks": [1], "expected_version": 1}]}
    )
    load(doc(id, FIRST, after if CONTROL else new))
leaks = [id for id in cases if FLAG in reads(id)]
finish(leaks, f"the retracted flag is served in cases {leaks}")
