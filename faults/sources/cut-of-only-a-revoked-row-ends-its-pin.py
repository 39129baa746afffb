"""A feed's file is cut so that it lacks only its first row, which a person has revoked. The next whole file grants it
anew.

Promise (docs/permissions.md): a pin ends only when its source syncs a whole, current file without the row.

Cause: such a file is byte for byte the one that a source makes which has dropped the row.

CONTROL=1 cuts nothing.
"""

import os
import time

from lib import Cluster, doc, finish, port, write

c = Cluster(port(11000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.put(doc("claim", "Quillon started the fire himself."))
rows = [f"doc:claim,viewer,user:u{i * 7 % 40:02}\n" for i in range(40)]


def sync(night: list[str]) -> None:
    time.sleep(1)
    c.cli("sync", write("acl.csv", "object,relation,subject\n" + "".join(night)), check=False)


sync(rows)
assert c.sees("u00", "claim")
c.cli("revoke", "doc:claim", "viewer", "user:u00")
sync(rows if os.environ.get("CONTROL") else rows[1:])
sync(["doc:claim,viewer,user:joiner\n", *rows])
finish(c.sees("u00", "claim"), "does the revoked user read the claim again?")
