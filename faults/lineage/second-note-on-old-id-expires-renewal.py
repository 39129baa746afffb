"""docs/importing.md: "A plain put that only repeats the old id's date leaves a renewal alone", and a put may add a
note. A lapsed policy is renumbered, its old id gets a note, and a person renews the new id. The next put of the old id
has the same date and one more note. The renewal vanishes, with no message. With CONTROL=1 there was no note before.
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


TEXT, LAPSED = "The cover for the house at Mill Lane.", "2020-01-01T00:00:00Z"
c.perms(add("doc:old", "viewer", "user:ana"), add("doc:new", "viewer", "user:ana"))
c.put(doc("old", TEXT, expires_at=LAPSED))
load(doc("new", TEXT, moved_from=["old"]))
if not CONTROL:
    c.put(doc("old", TEXT, "Lapsed.", expires_at=LAPSED))
c.call("DocumentService/SetExpiry", {"document_ids": ["new"], "expires_at": "2035-01-01T00:00:00Z"})
assert c.sees("ana", "new")
c.put(doc("old", TEXT, "Lapsed.", "Renewed under a new number.", expires_at=LAPSED))
finish(not c.sees("ana", "new"), f"the renewal is served: {c.sees('ana', 'new')}")
