"""A replica that came to differ under 0.3.0 (PREVIOUS) is found and repaired, but a gateway that loaded from it keeps
its rows. Status passes, and the gateway serves by a grant that no replica has, even after an acknowledged revocation
and a restart.

Promise 1. Cause: nothing tells the mirrors of the repair, and a removal of what the store lacks changes no key.
CONTROL=1 upgrades the gateway only after the repair.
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

lib.PICKET = new
deadline = time.time() + 90
while not os.environ.get("CONTROL") and not c.sees("ana0", "claim"):  # until it happens to load from that replica
    assert time.time() < deadline, "the gateway never loaded from it"
    c.kill("gateway-0")
    c.start("gateway-0")
    c.healthy()
    print("the gateway has loaded")
restart(*[n for n in c.nodes if n != "gateway-0"])
deadline = time.time() + 90
while "starting empty" not in open(f"{c.dir}/{odd}.log").read():
    assert time.time() < deadline, "the replica was not repaired"
    time.sleep(1)
c.healthy()
if os.environ.get("CONTROL"):
    restart("gateway-0")
c.cli("upgrade", "finalize")
c.call(
    "PermissionService/WritePermissions",
    {"changes": [remove("doc:claim", "viewer", "user:ana0")], "allow_unknown": True},
)
time.sleep(10)
seen = [c.sees("ana0", "claim")]
restart("gateway-0")
seen.append(c.sees("ana0", "claim"))
finish(any(seen), f"status passes; the revoked user reads it, before and after the gateway's restart: {seen}")
