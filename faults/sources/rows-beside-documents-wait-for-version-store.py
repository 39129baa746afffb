"""The version store is down. An import has a document and a suspension, and writes neither, though a restriction should
not wait for the other store. CONTROL=1 imports the suspension alone.
"""

import json
import os
import subprocess
import time

from lib import PICKET, PROCS, Cluster, add, doc, finish, port, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.put(doc("handbook", "Leave is booked a month ahead."))
c.perms(add("doc:handbook", "viewer", "user:cy"))
files = [write("rows.csv", "object,relation,subject\nuser:cy,suspended,true\n")]
if not CONTROL:
    files.append(write("news.jsonl", json.dumps(doc("news", "The canteen opens at noon.")) + "\n"))
c.kill("versions-0")
PROCS.append(subprocess.Popen([PICKET, "import", "--dir", c.dir, *files]))
deadline = time.monotonic() + 15
while (waits := "suspended" not in c.cli("export").stdout) and time.monotonic() < deadline:
    time.sleep(0.5)
finish(waits, f"the suspension waits for the version store: {waits}")
