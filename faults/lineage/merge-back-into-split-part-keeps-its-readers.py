"""B1, promise 9; docs/permissions.md: an id in service loses the viewers that would add to the text's readers. A feed
splits a public leaflet off legal's bundle, and later merges the rest of the bundle into the leaflet. Ana, who never
could read the bundle, reads counsel's advice, with no warning. With CONTROL=1 the split didn't name the bundle.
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


SECRET, PUBLIC = "Counsel advises settling for two million.", "Complain within six months of the letter."
c.perms(add("doc:bundle", "viewer", "user:lee"), add("doc:leaflet", "viewer", "user:ana"))
load(doc("bundle", PUBLIC, SECRET))
load(doc("bundle", SECRET), doc("leaflet", PUBLIC, **({} if CONTROL else {"moved_from": ["bundle"]})))
load(doc("bundle", SECRET), doc("leaflet", PUBLIC))
assert c.sees("ana", "leaflet") and not c.sees("ana", "bundle")
load(doc("leaflet", PUBLIC, SECRET, moved_from=["bundle"]))
finish(SECRET in reads("leaflet"), f"ana reads counsel's advice: {SECRET in reads('leaflet')}")
