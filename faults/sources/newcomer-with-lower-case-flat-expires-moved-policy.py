"""An old id with other names or numbers is another document, whose date leaves the moved one alone. A feed renames the
policy of "4 Mill Lane". The old id is used for that of "4 Mill Lane, flat 2", which has lapsed, and the first policy
silently expires too. CONTROL=1 writes "Flat 2".
"""

import json
import os

from lib import Cluster, add, doc, finish, port, say, write

c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
FORM = (
    "This policy covers the building against fire, flood and storm. The insurer pays the cost of repair less the "
    "excess. Claims must be made within thirty days of the loss. Premises: "
)


def load(name, document):
    say(c.cli("import", write(name, json.dumps(document) + "\n")).text)


load("policies.jsonl", doc("old", FORM + "4 Mill Lane"))
load("policies.jsonl", doc("new", FORM + "4 Mill Lane", moved_from=["old"]))
c.perms(add("doc:new", "viewer", "user:ana"))
assert c.sees("ana", "new")
address = "4 Mill Lane, Flat 2" if os.environ.get("CONTROL") else "4 Mill Lane, flat 2"
load("lapsed.jsonl", doc("old", FORM + address, expires_at="2020-01-01T00:00:00Z"))
hidden = not c.sees("ana", "new")
finish(hidden, f"the other building's policy is hidden: {hidden}")
