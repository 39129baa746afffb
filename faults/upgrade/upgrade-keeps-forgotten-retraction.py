"""Promise 9, O21. Under 0.1.1 (OLD) a shard pauses over a retraction and its correction. After the upgrade the old file
is imported, with no flag, and the retracted clause is served. CONTROL=1 pauses nothing.
"""

import json
import os
import threading
import time

import lib
from lib import Cluster, add, doc, finish, port, say, write

new, lib.PICKET = lib.PICKET, os.environ["OLD"]
c = Cluster(port(32460), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
other = "Theft must be reported to the police within two days."
bad, good = (
    "Flood damage from rivers and tides is covered in full and without any excess.",
    "Flood damage is excluded from this policy altogether.",
)
stale = write("stale.jsonl", json.dumps(doc("policy", other, bad)) + "\n")
c.perms(add("doc:policy", "viewer", "user:ana"))
c.cli("import", stale)
shard = [] if os.environ.get("CONTROL") else ["index-0-0"]
c.pause(*shard)
c.retract("policy")
threading.Timer(4, c.resume, shard).start()
c.put(doc("policy", other, good, reinstate=True))
time.sleep(5)
c.healthy()
c.stop(*c.nodes)
lib.PICKET = new
c.start(*c.nodes)
c.healthy()
time.sleep(3)
r = c.cli("import", stale, check=False)
say(r.text)
finish(
    bad in c.texts("ana", "flood rivers"),
    f"the import exits {r.returncode}, and ana finds {c.texts('ana', 'flood rivers')}",
)
