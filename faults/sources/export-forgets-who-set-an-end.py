"""A person's grant with an end is exported and imported. The importing source's next file postpones the end.

Promise (docs/permissions.md): an export lets no feed bring anybody back in.

Cause: rules.Set.AsRows gives an end a row of its own only if a person set it on a feed's grant.

CONTROL=1 imports the export as another source.
"""

import os
import time

from lib import Cluster, doc, finish, port, write

ONE = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
old, new = Cluster(port(11000), *ONE, name="old"), Cluster(port(11000) + 100, *ONE, name="new")
for c in old, new:
    c.put(doc("claim", "Quillon started the fire himself."))
old.perms(
    {"add": {"object": "doc:claim", "relation": "viewer", "subject": "user:carl", "until": "2020-01-01T00:00:00Z"}}
)
source = ["--source", "migration"] if os.environ.get("CONTROL") else []
new.cli("import", *source, write("export.csv", old.cli("export").stdout))
time.sleep(1)
feed = write("acl.csv", "object,relation,subject,until\ndoc:claim,viewer,user:carl,2099-01-01\n")
for c in old, new:
    c.cli("sync", feed, check=False)
assert not old.sees("carl", "claim")
finish(new.sees("carl", "claim"), "carl is kept out in the old cluster; does he read it in the new one?")
