"""All but the dead gateway-2 are set back to the disks of a clean stop. Only it knows of a later wall.

The stores don't wait for it, and serve the document until it returns. With CONTROL=1 it starts too.
"""

import os
import shutil
import time

from lib import Cluster, add, doc, finish, port

c = Cluster(port(23000), "--shards", "1", "--gateways", "3")
c.put(doc("claim", "The claim file."))
c.perms(add("doc:claim", "viewer", "user:ana"))
c.healthy()
others = [name for name in c.nodes if name != "gateway-2"]
disks = [c.nodes[name]["data_dir"] for name in others]
c.stop(*c.names("gateway"))
c.stop(*others)
for disk in disks:
    shutil.copytree(disk, disk + ".old")
c.start(*c.nodes)
c.healthy()
c.perms(add("doc:claim", "blocked", "user:ana"), gw=2)
c.stop(*c.nodes)
for disk in disks:
    shutil.rmtree(disk)
    os.rename(disk + ".old", disk)
c.start(*(c.nodes if os.environ.get("CONTROL") else others))
time.sleep(15)
reply = c.get("ana", "claim")
finish("document" in reply, reply.get("message", "ana is served a document that she was walled from"))
