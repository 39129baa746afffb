"""The audit trail fills the gateways' disks (tmpfs of 8 MiB here), so all reads are refused. `picket status` advises to
"shorten history_keep with picket settings", and the operator does. Every entry of the trail is then past its time,
but none is deleted, and all reads stay refused for good. With 100 KiB to spare, the same command empties the disks.
It mounts in a mount namespace of its own.

Promise: status's own advice; audit.md, that after a failure of its disk "the gateway recovers by itself", and that
the trail is kept for history_keep. Cause: internal/gateway/audit/tidy.go keepTidy does nothing while no chain is
open, and trail.Create can't open one on a full disk. So the only code that deletes old files waits for the room that
it would make. A peer prunes only for a gateway that is silent. CONTROL=1 gives each disk 100 KiB more, which is
enough for a chain to open.
"""

import os
import sys

if not os.environ.get("INSIDE"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "INSIDE": "1"})
import atexit
import os
import shutil
import subprocess
import sys
import time

from lib import Cluster, add, doc, finish, port

c = Cluster(
    port(23000),
    "--shards",
    "1",
    "--replicas",
    "1",
    "--store-replicas",
    "1",
    "--gateways",
    os.environ.get("GATEWAYS", "2"),
    start=False,
)
gateways = c.names("gateway")
for name in gateways:
    os.makedirs(c.data(name))
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", c.data(name)], check=True)
    atexit.register(subprocess.run, ["umount", "-l", c.data(name)])
c.start(*c.nodes)
c.healthy()
ids = [f"claim-{i}-" + os.urandom(40).hex() for i in range(200)]
c.search(
    "ana",
    "claim",
    c.put(*[doc(id, "A claim.") for id in ids])["token"],
    c.perms(*[add(f"doc:{id}", "viewer", "user:ana") for id in ids])["token"],
    wait=True,
)


def fullness():
    return [100 * shutil.disk_usage(c.data(name)).used // (8 << 20) for name in gateways]


def answers():
    return [
        c.search("ana", "claim", limit=200, gw=gw, check=False).get("message", "served") for gw in range(len(gateways))
    ]


last_served = began = time.time()
while time.time() < min(last_served + 5, began + 200):
    if "served" in answers():
        last_served = time.time()
    else:
        time.sleep(0.1)
assert "shorten history_keep" in c.cli("status", check=False).text
before = fullness()
for name in gateways * bool(os.environ.get("CONTROL")):
    subprocess.run(["mount", "-o", "remount,size=8292k", c.data(name)], check=True)
c.cli("settings", "--history-keep", "10s", "--shorten")
c.cli("settings", "--staging-epoch", "3s")
for n in range(60):
    c.put(doc("other", f"Version {n}."))
    time.sleep(1)  # the stores' history moves on
    if max(fullness()) < 50:
        time.sleep(3)
        break
finish(
    "served" not in (now := answers()),
    f"{n + 1} s after history_keep was cut to 10 s, the disks have gone from {before} to {fullness()}% full; a search: {now[0][:110]}",
)
