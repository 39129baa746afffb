"""A person moves a feed's document to a closed folder. After export and import, the same feed moves it back out.

Promise (permissions.md): an export is written "so that a feed lets nobody back in to the cluster that imports it";
I1.

Cause: State.Revocations (internal/ingest/rules/revoked.go) has no row for a parent that a person has set. The plain
row goes to the importing source, which is "default", as is a feed without --source.

CONTROL=1 closes it with a wall.
"""

import os
import time

from lib import Cluster, doc, finish, port, say, write

ONE = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
old, new = Cluster(port(11000), *ONE, name="old"), Cluster(port(11000) + 100, *ONE, name="new")
feed = write(
    "acl.csv",
    "object,relation,subject\nfolder:open,viewer,user:ben\nfolder:legal,viewer,user:lea\n"
    "doc:advice,parent,folder:open\n",
)
for c in old, new:
    c.put(doc("advice", "Counsel thinks that the claim will fail."))
old.cli("sync", feed)
old.cli("grant", "doc:advice", *(("blocked", "user:ben") if os.environ.get("CONTROL") else ("parent", "folder:legal")))
old.cli("sync", feed)
new.cli("import", write("export.csv", old.cli("export").stdout))
assert not new.sees("ben", "advice")
time.sleep(1)
write("acl.csv", open(feed).read() + "folder:open,viewer,user:joiner\n")  # the next night's file
for c in old, new:
    say(c.cli("sync", feed).text)
assert not old.sees("ben", "advice")
finish(new.sees("ben", "advice"), "ben is kept out in the old cluster; does he read it in the new one?")
