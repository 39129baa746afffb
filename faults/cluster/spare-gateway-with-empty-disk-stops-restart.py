"""A spare has become one of two gateways. The cluster restarts, and that spare has lost its disk.

The stores wait for it, and it for them, until an operator acts. With CONTROL=1 the other gateway loses its disk.
"""

import os
import shutil

from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--gateways", "2", "--repair-after", "5s")
c.cli("spare", "add")
c.start("spare-0")
c.stop("gateway-1")
c.healthy()
running = [name for name in c.processes if name != "gateway-1"]
c.stop(*running)
shutil.rmtree(os.path.join(c.dir, "data", "gateway-0" if os.environ.get("CONTROL") else "spare-0"))
c.start(*running)
status = c.cli("status", "--wait", "30s", check=False)
finish("waiting to hear from gateway-1" in status.text, status.text.splitlines()[-1])
