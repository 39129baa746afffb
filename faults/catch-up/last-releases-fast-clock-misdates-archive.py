"""In what a gateway of 0.3.0 archived with a clock that was ahead, restore --to stops early, and says "Done, as of".

Cause: 0.3.0 dated entries by that clock alone, and replayThrough ends at the first that is dated past that time.
release takes a gap's start from the same dates. CONTROL=1 has a good clock. PREVIOUS is 0.3.0.
"""

import os
import time
from datetime import UTC, datetime

import lib
from lib import PICKET, ROOT, Cluster, add, doc, finish, port, say

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways")
url, key = f"file://{ROOT}/archive", ("--key-file", os.path.join(ROOT, "key"))
lib.PICKET = os.environ["PREVIOUS"]
old = Cluster(port(7400), *SMALL, "2", name="old")
old.put(doc("memo", "The merger closes on Friday."))
old.perms(add("doc:memo", "viewer", "user:ana"))
old.cli("archive", "start", url, *key)
old.stop("gateway-0", "gateway-1")
old.start("gateway-0", flags=() if os.environ.get("CONTROL") else ("--clock-offset", "10m"))
time.sleep(7)  # it is now the one that ships
old.start("gateway-1")
time.sleep(4)
old.stop("gateway-0")
old.start("gateway-0")  # its clock is right again
old.healthy()
old.put(doc("claim", "The claim is settled."))
old.perms(add("doc:claim", "viewer", "user:ana"))
time.sleep(8)
then = datetime.now(UTC).isoformat()
time.sleep(3)
old.kill(*old.nodes)

lib.PICKET = PICKET
new = Cluster(port(7400) + 50, *SMALL, "1", name="new")
say(then, new.cli("restore", url, *key, "--to", then).text)
new.cli("release", "--accept-gap")
new.healthy()
assert new.sees("ana", "memo")
finish(not new.sees("ana", "claim"), f"the put from 8 s before that time is there: {new.sees('ana', 'claim')}")
