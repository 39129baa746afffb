"""If a store goes back to disks from when its leader's clock was ahead, release names a gap that begins too late.

An operator who repeats the named time's revocations serves what was revoked before it. status never warned.
Cause: readLoss begins the gap at the last surviving change's time, which is the leader's alone.
CONTROL=1 has a good clock.
"""

import os
import re
import shutil
import time
from datetime import UTC, datetime

from lib import ROOT, Cluster, add, doc, finish, port, remove, say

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


c.put(doc("memo", "The merger closes on Friday."))
lead_with_clock("permissions", "20s")
c.perms(add("doc:memo", "viewer", "user:ana"))
store = c.names("permissions")
time.sleep(1)
c.kill(*store)
for name in store:
    shutil.copytree(c.data(name), f"{ROOT}/copies/{name}")
c.start(*store)  # the clock is right from now on
c.healthy()
c.perms(remove("doc:memo", "viewer", "user:ana"))
revoked = datetime.now(UTC)
assert not c.sees("ana", "memo")
time.sleep(25)  # so that the named time is a plausible one
c.kill(*store)
c.wipe(*store)
for name in store:
    shutil.copytree(f"{ROOT}/copies/{name}", c.data(name))
c.start(*store)
for _ in range(30):
    time.sleep(1)
    if "may lack" in (refusal := c.cli("release", check=False).text):
        break
say(f"ana was revoked at {revoked}, and release says:\n{refusal}")
if datetime.fromisoformat(re.findall(r"permission store may lack .* from (\S+) to", refusal)[0]) <= revoked:
    c.perms(remove("doc:memo", "viewer", "user:ana"))
c.cli("release", "--accept-gap")
c.healthy()
finish(c.sees("ana", "memo"), f"with the named time's revocations repeated, ana reads: {c.sees('ana', 'memo')}")
