"""If a store's leader had a clock that was ahead, explain --at says that a served document had never been put.

Searches outvote that clock, and status never warns of it. audit changes places the change as wrongly.
Cause: a change has only its leader's time. CONTROL=1 has a good clock.
"""

import os
import time
from datetime import UTC, datetime

from lib import Cluster, add, doc, finish, port

SMALL = ("--shards", "1", "--replicas", "1", "--gateways", "1")
cluster = Cluster(port(7400), *SMALL, name="cluster")


def lead_with_fast_clock(store: str) -> None:
    def leader() -> str:
        lines = cluster.healthy().stdout.splitlines()
        return next(line.split()[0] for line in lines if line.startswith(store) and "leader" in line)

    fast = next(name for name in cluster.names(store) if name != leader())
    cluster.stop(fast)
    cluster.start(fast, flags=() if os.environ.get("CONTROL") else ("--clock-offset", "10m"))
    while (present := leader()) != fast:  # status passes throughout
        cluster.stop(present)
        time.sleep(1.5)
        cluster.start(present)


cluster.perms(add("doc:claim", "viewer", "user:ana"))
lead_with_fast_clock("versions")
cluster.put(doc("claim", "The claim is settled."))
assert cluster.sees("ana", "claim")
time.sleep(8)
then = datetime.now(UTC).isoformat()
time.sleep(3)
answer = cluster.cli("explain", "--user", "ana", "--doc", "claim", "--at", then).text
finish("has never been put" in answer, answer)
