"""A feed merges legal's document and one that lies in no folder, which only Ana may read, under a new id. Only legal's
folder is listed for that, so a lift by name lets legal read Ana's text. CONTROL=1 merges under the id of Ana's.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, say, write

c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def load(*docs):
    say(c.cli("import", write("feed.jsonl", "".join(json.dumps(d) + "\n" for d in docs))).text)


load(doc("advice", "Settle the claim."), doc("notes", "Dismiss Hollis."))
c.perms(add("folder:legal", "viewer", "user:ben"), add("doc:advice", "parent", "folder:legal"))
c.perms(add("doc:notes", "viewer", "user:ana"))
host = "notes" if os.environ.get("CONTROL") else "both"
load(doc(host, "Dismiss Hollis. Settle the claim.", moved_from=[id for id in ("advice", "notes") if id != host]))
assert not c.sees("ben", host)
say(c.cli("lift", "doc:" + host, check=False).text)
seen = "Hollis" in json.dumps(c.get("ben", host))
finish(seen, f"legal reads Ana's text: {seen}")
