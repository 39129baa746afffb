"""If the permission store goes back to disks from when its leader's clock was far ahead, release repeats no move.

A document that a feed renamed in the lost time is served without its wall, and nothing says so. status never warned.
Cause: stepsSince passes over changes from before the gap's start, which is one leader's time.
SLOW=1 has a slow leader of the version store instead, and then the named gap is right. CONTROL=1 has a good clock.
"""

import json
import os
import shutil
import time

from lib import ROOT, Cluster, add, doc, finish, port, say, write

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


TEXT = "The merger closes on Friday."
c.put(doc("a", TEXT))
lead_with_clock(*(("versions", "-10m") if os.environ.get("SLOW") else ("permissions", "10m")))
c.perms(add("doc:b", "viewer", "user:ana"))
c.perms(add("doc:a", "blocked", "user:ana"))
store = c.names("permissions")
time.sleep(1)
c.kill(*store)
for name in store:
    shutil.copytree(c.data(name), f"{ROOT}/copies/{name}")
c.start(*store)  # the clock is right from now on
c.healthy()
feed = write("feed.jsonl", json.dumps(doc("b", TEXT, moved_from=["a"])) + "\n")
c.cli("import", feed)
assert not c.sees("ana", "b")
c.kill(*store)
c.wipe(*store)
for name in store:
    shutil.copytree(f"{ROOT}/copies/{name}", c.data(name))
c.start(*store)
for _ in range(30):
    time.sleep(1)
    if "may lack" in c.cli("release", check=False).text:
        break
say(c.cli("import", feed, check=False).text)  # as release asks
say(c.cli("release", "--accept-gap").text)
c.healthy()
c.cli("import", feed)
finish(c.sees("ana", "b"), f"ana, who was walled off long before the loss, reads it: {c.sees('ana', 'b')}")
