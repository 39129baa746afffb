"""B1, promise 9; docs/permissions.md: an id in service loses the viewers that would add to the text's readers. Legal's
advice is merged into a memo, and the memo into a leaflet. Both come in one import, as after a missed night. The memo is
closed to Ana, but she reads the advice in the leaflet. With CONTROL=1 they come in two imports.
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


SECRET, MEMO, PUBLIC = (
    "Counsel advises settling for two million.",
    "The office is shut on Friday.",
    "Complain within six months.",
)
c.perms(
    add("doc:advice", "viewer", "user:lee"),
    add("doc:memo", "viewer", "user:ana"),
    add("doc:leaflet", "viewer", "user:ana"),
)
load(doc("advice", SECRET), doc("memo", MEMO), doc("leaflet", PUBLIC))
memo = doc("memo", MEMO, SECRET, moved_from=["advice"])
if CONTROL:
    load(memo)
load(memo, doc("leaflet", PUBLIC, MEMO, SECRET, moved_from=["memo"]))
finish(
    SECRET in reads("leaflet"),
    f"ana reads counsel's advice in the leaflet: {SECRET in reads('leaflet')}; the memo: {c.sees('ana', 'memo')}",
)
