"""Ana is in a group at the backup, and the next export drops her. The site is lost, and a later export, which has her
again, is synced into the restored cluster. A catch-up from the old disks then lists her membership as a missing
revocation. Once the list is applied she is shut out, although the source's latest word admits her.

Promise 6: an acknowledged write lasts. Cause: backup/restrictions.go compares the old cluster with the backup, and
doesn't ask whether the same source has granted the row here since. CONTROL=1 catches up before the sync.
"""

import os

from lib import ROOT, Cluster, doc, finish, port, say, write

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CONTROL = os.environ.get("CONTROL")


def sync(c: Cluster, *members: str) -> None:
    rows = "".join(f"group:fraud,member,user:{member}\n" for member in members)
    c.cli("sync", "--source", "hr", write("hr.csv", f"object,relation,subject\n{rows}doc:case,viewer,group:fraud\n"))


old = Cluster(port(7400), *SMALL)
old.put(doc("case", "The claimant is suspected of arson."))
sync(old, "ana", "ben")
old.cli("backup", ROOT + "/monday")
sync(old, "ben")
old.stop(*old.nodes)

new = Cluster(port(7400) + 100, *SMALL, name="new")
new.cli("restore", ROOT + "/monday")
if not CONTROL:
    sync(new, "ana", "ben", "cy")
say(new.cli("catch-up", old.dir + "/data", check=False).text)
if os.path.exists(missing := new.dir + "/missing-restrictions.jsonl"):
    new.cli("catch-up", "--apply", missing)
if CONTROL:
    sync(new, "ana", "ben", "cy")
new.cli("release")
new.healthy()
assert new.sees("ben", "case")
finish(not new.sees("ana", "case"), f"the latest export admits ana, and she finds {new.texts('ana', 'arson')}")
