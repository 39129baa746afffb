"""A gateway loses its disk just after it has answered. The second copy of its trail lacks the last readings.

audit who reports a gap, but can't name them. With CONTROL=1 the disk is lost three seconds later.
"""

import os
import shutil
import time

from lib import Cluster, add, doc, finish, port

c = Cluster(port(23000), "--shards", "1", "--gateways", "2")
c.put(doc("claim", "The claim file."))
users = [f"reader{i:03}" for i in range(200)]
c.perms(*[add("doc:claim", "viewer", f"user:{user}") for user in users])
for first in range(0, len(users), 40):
    c.healthy()
    for user in users[first : first + 40]:
        assert "document" in c.get(user, "claim")
    if os.environ.get("CONTROL"):
        time.sleep(3)
    c.processes["gateway-0"].kill()
    c.processes["gateway-0"].wait()
    shutil.rmtree(c.nodes["gateway-0"]["data_dir"])
    c.start("gateway-0")
c.healthy()
text = c.cli("audit", "who", "--doc", "claim", "--json", "--all", check=False).text
missing = [user for user in users if user not in text]
finish(missing, f"audit who lacks {len(missing)} of {len(users)} readings")
