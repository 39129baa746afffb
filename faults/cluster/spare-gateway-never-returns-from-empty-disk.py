"""Both gateways have been replaced by spares. They restart with empty data directories, and neither ever serves again.

Promise: the contract: "The same picket node command brings it back after a crash, also when that directory is gone
or is an older copy".

Cause: with --data, a spare keeps the gateways' secret and the admin key only in its data directory
(cluster/spare_keys.go TakeGatewayKeys), and node/spare.go fetchGatewayKeys can get them only from another gateway.

CONTROL=1 empties the two first gateways, with no repair.
"""

import os
import shutil
import time

from lib import ROOT, Cluster, finish, port

c = Cluster(port(21000), "--shards", "1", "--repair-after", "4s", start=False)


def start(*names):  # each host has its own bundle and disk
    for n in names:
        if not os.path.exists(f"{ROOT}/{n}"):
            c.cli("bundle", "--name", n, "--out", f"{ROOT}/{n}")
        c.start(n, dir=f"{ROOT}/{n}", flags=("--data", ROOT + "/data"))


start(*c.nodes)
c.healthy()
gateways = c.names("gateway")
for i in range(0 if os.environ.get("CONTROL") else 2):
    c.cli("spare", "add")
    start(f"spare-{i}")
    time.sleep(3)
    c.kill(gateways[i])
    c.healthy()
    gateways[i] = f"spare-{i}"
time.sleep(3)
c.stop(*gateways)
for n in gateways:
    shutil.rmtree(f"{ROOT}/data/{n}")
start(*gateways)
status = c.cli("status", "--wait", "30s", check=False)
problems = status.text.partition("Problems:")[2]
finish(
    "no gateway is ready" in problems,
    " ".join(problems.split())[:400] or "the gateways serve",
)
