"""If the archive was away for a while, and a leader's clock was wrong, restore --to is off by that clock's error.

It says "Done, as of" the very time that was asked for. With a fast clock a put from before that time is missing.
With SLOW=1 a grant from after it is there, and is served.
Cause: one entry spans the outage, pairAt cuts it by the leader's times, and cutCompleteUntil doubts only those that
are later than the entry. CONTROL=1 has a good clock.
"""

import os
import time
from datetime import UTC, datetime

from lib import ROOT, Cluster, add, doc, finish, port, say

url, key = f"file://{ROOT}/archive", ("--key-file", os.path.join(ROOT, "key"))
SMALL = ("--shards", "1", "--replicas", "1", "--gateways", "1")
old = Cluster(port(7400), *SMALL, name="old")
new = Cluster(port(7400) + 50, *SMALL, "--store-replicas", "1", name="new")


def lead_with_clock(store: str, offset: str) -> None:
    def leader() -> str:
        lines = old.healthy().stdout.splitlines()
        return next(line.split()[0] for line in lines if line.startswith(store) and "leader" in line)

    odd = next(name for name in old.names(store) if name != leader())
    old.stop(odd)
    old.start(odd, flags=() if os.environ.get("CONTROL") else ("--clock-offset=" + offset,))
    while (present := leader()) != odd:  # status passes throughout
        old.stop(present)
        time.sleep(1.5)
        old.start(present)


old.perms(add("doc:claim", "viewer", "user:ana"))
lead_with_clock(*(("permissions", "-15s") if os.environ.get("SLOW") else ("versions", "15s")))
old.cli("archive", "start", url, *key)
time.sleep(3)
os.rename(f"{ROOT}/archive", f"{ROOT}/away")
time.sleep(2)
old.put(doc("claim", "The claim is settled."))
time.sleep(8)
then = datetime.now(UTC).isoformat()
time.sleep(8)
old.perms(add("doc:claim", "viewer", "user:bob"))
time.sleep(25)
os.rename(f"{ROOT}/away", f"{ROOT}/archive")
time.sleep(10)
old.kill(*old.nodes)

said = new.cli("restore", url, *key, "--to", then).text
say(then, said)
new.cli("release", "--accept-gap")
new.healthy()
ana, bob = new.sees("ana", "claim"), new.sees("bob", "claim")
finish(
    bob or (not ana and f"Done, as of {then[:19]}" in said),
    f"the put from 8 s before that time is there: {ana}; the grant from 8 s after it: {bob}",
)
