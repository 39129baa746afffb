"""If an archive ends while a backlog is shipped, and a leader's clock was ahead, release names too short a gap.

An operator who repeats the named time's revocations serves what was revoked before it. status never warned.
Cause: backlogSince believes the leader's time once the outage has lasted as long as that clock is ahead.
CONTROL=1 has a good clock.
"""

import glob
import os
import re
import time
from datetime import UTC, datetime

from lib import ROOT, Cluster, add, doc, finish, port, remove, say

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


old.put(doc("memo", "The merger closes on Friday."))
old.perms(add("doc:memo", "viewer", "user:ana"))
lead_with_clock("permissions", "20s")
old.cli("archive", "start", url, *key)
time.sleep(3)
os.rename(f"{ROOT}/archive", f"{ROOT}/away")
time.sleep(2)
for batch in range(8):
    old.perms(*(add(f"group:g{batch}", "member", f"user:u{n}") for n in range(10_000)))
old.perms(remove("doc:memo", "viewer", "user:ana"))
revoked = datetime.now(UTC)
time.sleep(25)
had = len(glob.glob(f"{ROOT}/away/log/*/[0-9][0-9][0-9]"))
assert had
os.rename(f"{ROOT}/away", f"{ROOT}/archive")
while len(glob.glob(f"{ROOT}/archive/log/*/[0-9][0-9][0-9]")) == had:
    time.sleep(0.002)
old.kill("gateway-0", *old.nodes)

new.cli("restore", url, *key)
refusal = new.cli("release", check=False).text
say(f"ana was revoked at {revoked}, and release says:\n{refusal}")
if datetime.fromisoformat(re.findall(r"permission store may lack .* from (\S+) to", refusal)[0]) <= revoked:
    new.perms(remove("doc:memo", "viewer", "user:ana"))
new.cli("release", "--accept-gap")
new.healthy()
finish(new.sees("ana", "memo"), f"with the named time's revocations repeated, ana reads: {new.sees('ana', 'memo')}")
