"""If both stores have one replica, on a host whose clock is ahead, a backup from a good machine gets its date.

release names a gap that begins too late, so an operator who repeats that time's revocations serves what was revoked.
Cause: AgreedTime counts that clock twice, and may be later than the caller's. CONTROL=1 has good clocks.
ARCHIVE=1 shows the same of an archive whose gateway has a good clock.
"""

import os
import re
import time
from datetime import UTC, datetime

from lib import ROOT, Cluster, add, doc, finish, port, remove, say

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
old = Cluster(port(7400), *SMALL, name="old")
new = Cluster(port(7400) + 50, *SMALL, name="new")
is_archive = bool(os.environ.get("ARCHIVE"))
source = (f"file://{ROOT}/archive", "--key-file", f"{ROOT}/key") if is_archive else (f"{ROOT}/backup",)
old.put(doc("memo", "The merger closes on Friday."))
old.perms(add("doc:memo", "viewer", "user:ana"))
if is_archive:
    old.cli("archive", "start", *source)
host = old.names("permissions") + old.names("versions")
old.stop(*host)
old.start(*host, flags=() if os.environ.get("CONTROL") else ("--clock-offset", "20s"))
time.sleep(8)
if is_archive:
    os.rename(f"{ROOT}/archive", f"{ROOT}/away")
else:
    say(old.cli("backup", *source).text)
time.sleep(3)
old.perms(remove("doc:memo", "viewer", "user:ana"))
revoked = datetime.now(UTC)
old.kill(*old.nodes)
if is_archive:
    os.rename(f"{ROOT}/away", f"{ROOT}/archive")
time.sleep(22)  # so that the named time is a plausible one

new.cli("restore", *source)
refusal = new.cli("release", check=False).text
say(f"ana was revoked at {revoked}, and release says:\n{refusal}")
if datetime.fromisoformat(re.findall(r"permission store may lack .* from (\S+) to", refusal)[0]) <= revoked:
    new.perms(remove("doc:memo", "viewer", "user:ana"))
new.cli("release", "--accept-gap")
new.healthy()
finish(new.sees("ana", "memo"), f"with the named time's revocations repeated, ana reads: {new.sees('ana', 'memo')}")
