"""A feed renumbers a claim, with moved_from. `audit changes` for the new id then shows a first put, as of a new
document. It has none of the grants and revocations of the old id, and doesn't name that id or say that there was
one. It exits with 0, so the auditor concludes that Ben was never granted the claim. `audit who` for the same id does
list his reading.

docs/audit.md, of `audit who` and `audit changes`: "A renamed document is found under all its ids." Cause:
listChanges matches one name, and no change of the new id records where it came from (gateway/audit/changes.go,
describe.go). Naming the old id would do. CONTROL=1 keeps the id.
"""

import json
import os

from lib import Cluster, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def sync(name, text):
    c.cli("sync", "--source", "claims", write(name, text))


def rows(id, *viewers):
    sync("acl.csv", "object,relation,subject\n" + "".join(f"doc:{id},viewer,user:{u}\n" for u in viewers))


def line(**more):
    sync("claims.jsonl", json.dumps({"text": "The claimant has a heart condition.", **more}) + "\n")


rows("OLD-1", "ben", "ana")
line(id="OLD-1")
assert c.sees("ben", "OLD-1")
rows("OLD-1", "ana")
id = "OLD-1" if os.environ.get("CONTROL") else "CLM-2027-1"
if id != "OLD-1":
    rows(id, "ana")
    line(id=id, moved_from=["OLD-1"], moved_at="2026-01-08T02:00:00Z")
assert "ben" in c.cli("audit", "who", "--doc", id).text
changes = c.cli("audit", "changes", "doc:" + id).text
print(changes)
finish(
    "user:ben" not in changes and "OLD-1" not in changes,
    f"the history has ben's grant: {'user:ben' in changes}; it names the old id: {'OLD-1' in changes}",
)
