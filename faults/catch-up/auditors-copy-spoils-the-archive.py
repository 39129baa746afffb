"""Answering an auditor twice from copies of a retired cluster, as embedding.md says, spoils that cluster's archive.

Each copy ships to it. The second starts its log anew, and has no text for a snapshot, so archive verify and a plain
restore fail for good. CONTROL=1 starts only one copy.
"""

import os
import shutil
import subprocess
import time

from lib import PICKET, ROOT, Cluster, doc, finish, port

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
url, key = f"file://{ROOT}/archive", ("--key-file", os.path.join(ROOT, "key"))
old = Cluster(port(7400), *SMALL, name="old")
old.put(doc("memo", "The merger closes on Friday."))
old.cli("archive", "start", url, *key)
old.stop("gateway-0")
old.stop(*old.nodes)
old.wipe("index-0-0")
kept = old.dir
for copy in ["first"] if os.environ.get("CONTROL") else ["first", "second"]:
    old.dir = shutil.copytree(kept, os.path.join(ROOT, copy))
    old.start(*old.nodes)
    time.sleep(12)
    old.cli("audit", "changes")
    old.stop(*old.nodes)
verify = subprocess.run([PICKET, "archive", "verify", url, *key], capture_output=True, text=True)
finish(verify.returncode, (verify.stdout + verify.stderr).strip())
