"""A zone is lost, and a spare in a second takes its replica. That zone then has two of a store's three voters, so its
loss stops the store, though the first zone is back.

Promise 6. Cause: two zones can't hold three voters so that either may go, and a store that is left with two survives
the loss of no host (controller/spares.go whyUnfit). Only a free spare elsewhere undoes it. CONTROL=1 starts no
spare.
"""

import os
import time

from lib import Cluster, add, doc, finish, port, write

hosts = "".join(f"permissions 127.0.{i}.1 {zone}\n" for i, zone in enumerate(["east", "west", "north"], 1))
hosts += "".join(f"{role} 127.0.2.2 west\n" for role in ("versions", "index", "gateway")) + "spare 127.0.1.5 east\n"
flags = ["--hosts", write("hosts", hosts), "--shards", "1", "--repair-after", "4s", "--accept-risk"]
c = Cluster(port(21000), *flags, start=False)
east = ["permissions-0"] + ["spare-0"] * (not os.environ.get("CONTROL"))
c.start(*{*c.nodes} - {"spare-0"} | {*east})
c.healthy()
c.put(doc("claim", "The claim file."))
c.perms(add("doc:claim", "viewer", "user:ana"))
c.kill("permissions-2")
c.cli("status", "--wait", "30s", check=False)
c.start("permissions-2")
c.healthy()
c.kill(*east)
until = time.time() + 10
while "code" in (reply := c.get("ana", "claim")) and time.time() < until:
    time.sleep(0.3)
finish("code" in reply, f"with two of three zones up: {reply.get('code', 'served')}")
