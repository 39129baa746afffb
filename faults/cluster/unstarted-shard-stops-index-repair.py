"""A shard is added whose hosts are not up yet. An index node of another shard dies, and is never repaired.

Promise: repair.md: a spare takes a silent node's place. The new shard has never had a document. Release 0.3.0
repairs.

Cause: controller/decide.go shardInNeed counts every shard of the membership, also one that has no part of the map.

CONTROL=1 adds no shard.
"""

import os
import subprocess
import time

from lib import PICKET, PROCESSES, Cluster, doc, finish, port, write

roles = "permissions", "versions", "index"
hosts = "".join(f"{role} 127.0.{z}.{h}\n" for h, role in enumerate(roles, 1) for z in (1, 2, 3))
hosts = write("hosts", hosts + "gateway 127.0.5.1\nspare 127.0.4.1\n")
c = Cluster(port(21000), "--hosts", hosts, "--repair-after", "4s", start=False)
c.start(*{*c.nodes, "spare-0"})
c.healthy()
c.put(doc("claim", "The claim file."))
if not os.environ.get("CONTROL"):
    command = [PICKET, "shard", "add", "--dir", c.dir, "--hosts", "127.0.6.1,127.0.6.2,127.0.6.3"]
    PROCESSES.append(subprocess.Popen(command))
    time.sleep(4)
c.kill("index-0-1")
time.sleep(25)
why = [line.strip() for line in c.cli("status", check=False).text.splitlines() if "index-0-1 is not" in line]
finish('"index-0-1"' not in open(c.dir + "/spare-0.log").read(), f"25 s after index-0-1 died: {why}")
