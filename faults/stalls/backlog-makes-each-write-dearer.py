"""The longer a grant has waited, the more it costs the permission store's one applying thread: it is compared with
every restriction since its basis, one by one, and past 4,096 of them those are read from the database. So a store
that has once fallen behind applies more slowly than before, and its backlog lasts.

Promise: back to health within seconds of an overload; a revocation's acknowledgment in 3 s at worst (targets.md).
Cause: store/state/closings.go, guard.findLate and State.closingsAfter.

The script stands in for the wait with based_on: it meters the store's CPU for grants whose basis is fresh, and for
the same with a basis 6,000 restrictions old, which is 15 s of the full-size churn. CONTROL=1 gives both a fresh one.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster, add, finish, port, remove

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--gateways", "1", "--store-replicas", "1")


def cpu():
    return sum(
        map(int, open(f"/proc/{c.processes['permissions-0'].pid}/stat").read().split(")")[1].split()[11:13])
    ) / os.sysconf("SC_CLK_TCK")


def write_all(n, changes, **more):
    before = cpu()
    with ThreadPoolExecutor(16) as pool:
        list(
            pool.map(
                lambda i: c.call(
                    "PermissionService/WritePermissions", {"changes": changes(i), "allow_unknown": True, **more}
                ),
                range(n),
            )
        )
    return (cpu() - before) / n * 1e6


def now():
    return c.perms(add("doc:d", "viewer", f"user:{time.time_ns()}"))["token"]


old = now()
write_all(6000, lambda i: [remove(f"doc:r{i}", "viewer", f"user:u{j}") for j in range(3)])
costs = {"fresh": [], "old": []}
for turn in range(2):
    for kind in costs:
        basis = old if kind == "old" and not os.environ.get("CONTROL") else now()
        costs[kind].append(
            write_all(1500, lambda i: [add(f"doc:{kind}{turn}-{i}", "viewer", "user:ana")], based_on=basis)
        )
fresh, late = min(costs["fresh"]), min(costs["old"])
finish(late > 2 * fresh, f"a grant cost the store {fresh:.0f} µs with a fresh basis, and {late:.0f} with the old one")
