"""D6: a store's file that is missing counts as damage, and the replica is repaired from its peers.

Pebble keeps finished write-ahead logs (`replica/log/NNNNNN.log`) to use again. They are old files named *.log, which is
what a cleaning job, or an operator who was told to "free some space", deletes. None holds data that is needed. At the
next change of log the replica renames the missing file, gets ENOENT, takes that for a failing disk, and tries again for
ever. It is never repaired. Replicas fill their logs in step, so when the same job runs on each host the whole store
stops taking revocations.

CONTROL=1 deletes nothing.
"""

import glob
import os
import time

from lib import Cluster, add, doc, finish, port, remove, say

c = Cluster(port(22400), "--shards", "1", "--replicas", "1", "--gateways", "1")
c.put(doc("claim", "Water damage."))
c.perms(add("doc:claim", "viewer", "user:ana"))


def logs(n):
    return sorted(glob.glob(c.data(n) + "/replica/log/*.log"))


batch = 0


def grants():
    global batch
    batch += 1
    return c.perms(
        *[add(f"doc:policies/{batch}/{i}-" + "x" * 300, "viewer", "group:claims") for i in range(2000)], check=False
    )


def flushed(n):
    return glob.glob(c.data(n) + "/replica/log/*.sst")  # then the older logs are only spares


while not all(map(flushed, c.names("permissions"))) and batch < 60:
    assert "token" in grants()
    time.sleep(0.3)
time.sleep(1)
for n in [] if os.environ.get("CONTROL") else c.names("permissions"):
    for old in logs(n)[:-1]:
        os.remove(old)
        say("deleted", os.path.relpath(old, c.dir))
c.healthy()
for _ in range(60):
    if "token" not in grants():
        say("write", batch, "was refused")
        break
status = c.cli("status", "--wait", "30s", check=False)
say(status.text[status.text.find("Problems") :] if status.returncode else "healthy")
r = c.perms(remove("doc:claim", "viewer", "user:ana"), check=False)
say("revoking ana ->", r.get("code", "saved"), r.get("message", ""))
finish(
    status.returncode != 0 or "token" not in r,
    "the store " + ("takes revocations" if "token" in r else "takes no revocation, and doesn't recover"),
)
