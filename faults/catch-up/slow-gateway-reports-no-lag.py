"""A gateway whose clock is behind gives the archive's lag as 0 while the archive is away.

Cause: the lag is that gateway's clock less the archive's time, which is now the agreed one. CONTROL=1 has a good clock.
"""

import os
import time

from lib import ROOT, Cluster, doc, finish, port, say

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.put(doc("memo", "The merger closes on Friday."))
c.cli("archive", "start", f"file://{ROOT}/archive", "--key-file", f"{ROOT}/key")
c.stop("gateway-0")
c.start("gateway-0", flags=() if os.environ.get("CONTROL") else ("--clock-offset=-10m",))
time.sleep(10)
os.rename(f"{ROOT}/archive", f"{ROOT}/away")
time.sleep(15)
status = c.cli("status", check=False).text
say(status)
finish(" is 0.0 s" in status or " is 0 s" in status, "the archive has been away for 15 s")
