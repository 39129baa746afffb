"""If the version store goes back to disks from when its leader was hours ahead, release misses lost retractions.

Their traces are in the permission store, but the text is served again, and release doesn't say that it lacks any.
Cause: readTraces begins an hour before the gap's start, which is one leader's time. CONTROL=1 has a good clock.
"""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from lib import ROOT, Cluster, add, doc, finish, port, say

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--gateways", "1")


def lead_with_clock(store: str, offset: str) -> None:
    def leader() -> str:
        lines = c.healthy().stdout.splitlines()
        return next(line.split()[0] for line in lines if line.startswith(store) and "leader" in line)

    odd = next(name for name in c.names(store) if name != leader())
    c.stop(odd)
    c.start(odd, flags=() if os.environ.get("CONTROL") else ("--clock-offset=" + offset,))
    while (present := leader()) != odd:  # status passes throughout
        c.stop(present)
        time.sleep(1.5)
        c.start(present)


lead_with_clock("versions", "2h")
c.put(doc("a", "The merger closes on Friday."), doc("b", "Something else is here."))
c.perms(add("doc:a", "viewer", "user:ana"))
store = c.names("versions")
time.sleep(1)
c.kill(*store)
for name in store:
    shutil.copytree(c.data(name), f"{ROOT}/copies/{name}")
c.start(*store)  # the clock is right from now on
c.healthy()
c.retract("a")
assert not c.sees("ana", "a")
with ThreadPoolExecutor(16) as pool:  # the search in the history is exact to 10,000 revisions
    list(pool.map(lambda n: c.perms(add("doc:b", "viewer", f"user:u{n}")), range(14_000)))
c.kill(*store)
c.wipe(*store)
for name in store:
    shutil.copytree(f"{ROOT}/copies/{name}", c.data(name))
c.start(*store)
for _ in range(30):
    time.sleep(1)
    if "may lack" in c.cli("release", check=False).text:
        break
say(c.cli("release", "--accept-gap").text)
c.healthy()
finish(c.sees("ana", "a"), f"the retracted text is served: {c.sees('ana', 'a')}")
