"""A replica came to differ under 0.3.0 (PREVIOUS), and an upgraded gateway has loaded from it. Its disk is replaced
before the replicas have compared themselves. The gateway serves by a grant that no replica has, even after an
acknowledged revocation.

Promise 1. Cause: only a comparison that finds a difference has the mirrors load again (store/replica/compare.go).
CONTROL=1 keeps that disk until it has been compared.
"""

import os
import time

import lib
from lib import Cluster, add, doc, finish, port, remove

new, lib.PICKET = lib.PICKET, os.environ["PREVIOUS"]
c = Cluster(port(21000), "--shards", "1", "--gateways", "1")
store = c.names("permissions")


def restart(*names: str) -> None:
    for n in names:
        c.stop(n)
        c.start(n)
        c.healthy()


def leader() -> str:
    return next(
        row.split()[0] for row in c.healthy().text.splitlines() if row.startswith("permissions") and "leader" in row
    )


c.put(doc("claim", "The claim file."))
odd = next(n for n in store if n != leader())
c.stop(odd)  # it misses the rehearsal, and so applies the write that the others refuse
basis = c.perms(add("doc:claim", "viewer", "user:bo"))["token"]
member = add("group:g", "member", "user:bo")
c.perms(member)
changes = [member] + [add("doc:claim", "viewer", f"user:ana{i}") for i in range(2000)]
request = {"based_on": basis, "source": "hr", "changes": changes}
bulk = c.call("PermissionService/WritePermissions", request, check=False)
assert bulk.get("code") == "failed_precondition", bulk
time.sleep(2)
c.start(odd)
c.healthy()
filler = [add("doc:other", "viewer", f"user:{i:0200}") for i in range(2000)]
for _ in range(200):  # the logs lose their first entries, so an empty disk gets the others' state
    c.perms(*filler)

lib.PICKET = new
deadline = time.time() + 90
while not c.sees("ana0", "claim"):  # until it happens to load from that replica
    assert time.time() < deadline, "the gateway never loaded from it"
    c.kill("gateway-0")
    c.start("gateway-0")
    c.healthy()
    print("the gateway has loaded")
if not os.environ.get("CONTROL"):
    c.stop(odd)
    c.wipe(odd)
    c.start(odd)
    c.healthy()
restart(*[n for n in c.nodes if n != "gateway-0"])
time.sleep(40)  # for a comparison
c.healthy()
c.cli("upgrade", "finalize")
c.call(
    "PermissionService/WritePermissions",
    {"changes": [remove("doc:claim", "viewer", "user:ana0")], "allow_unknown": True},
)
time.sleep(2)
seen = c.sees("ana0", "claim")
finish(seen, f"status passes; the revoked user reads it: {seen}")
