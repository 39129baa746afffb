"""An export doesn't say which feed has each row, so in the cluster that loads it, the load's source has them all.
A member whom their feed then drops stays in the group there, until the load's own source drops them too.

Cause: a load owns only what it loaded. CONTROL=1 loads the export under the name of the feed that had the row.
"""

import os

from lib import Cluster, add, doc, finish, port, write

small = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
old, new = Cluster(port(7400), *small), Cluster(port(7500), *small, name="new")
staying = "object,relation,subject\ngroup:claims,member,user:ben\n"
old.cli("sync", "--source", "hr", write("monday.csv", staying + "group:claims,member,user:ana\n"))
old.perms(add("doc:memo", "viewer", "group:claims"))
export = write("export.csv", old.cli("export").stdout)
new.cli("import", "--source", "hr" if os.environ.get("CONTROL") else "moved", export)
for c in (old, new):
    c.put(doc("memo", "The reserve is nine hundred."))
    c.cli("sync", "--source", "hr", write("tuesday.csv", staying))
assert not old.sees("ana", "memo")
finish(new.sees("ana", "memo"), f"the leaver reads the memo in the export's cluster: {new.sees('ana', 'memo')}")
