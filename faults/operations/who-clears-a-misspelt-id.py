"""A6, A8: audit who lists every showing, and exits with 0 only for a whole answer.

Ana was shown a memo. An auditor asks with the names that audit changes, grant and revoke demand (doc:memo, user:ana),
or with a slip of the pen. The answer is "No response in the trails held this", exit 0. who-can and can-see exit with 1
for the same names: "nothing has ever named".

CONTROL=1 asks with the bare ids.
"""

import os
import time

from lib import Cluster, add, doc, finish, port

c = Cluster(port(12950), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.put(doc("memo", "The reserve is two million."))
c.perms(add("doc:memo", "viewer", "user:ana"))
assert c.sees("ana", "memo")
time.sleep(0.5)
asked = (
    [("--doc", "memo"), ("--user", "ana")]
    if os.environ.get("CONTROL")
    else [("--doc", "doc:memo"), ("--user", "user:ana"), ("--doc", "Memo")]
)
cleared = [
    a for a in asked if (r := c.cli("audit", "who", *a, check=False)).returncode == 0 and "GetDocument" not in r.text
]
finish(bool(cleared), f"exit 0 and no showing for: {cleared}")
