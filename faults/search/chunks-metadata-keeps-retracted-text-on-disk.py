"""A chunk is retracted, and another chunk's metadata repeats it. That value is withheld, but never erased.

Promise: S7, H8; docs/search.md ("A metadata value ... that has a retracted chunk ... is erased"). Cause:
gateway/write/loading/label.go addErasure looks only at the document's own metadata. CONTROL=1 puts the value there.
"""

import json
import os
import time
from pathlib import Path

from lib import Cluster, add, doc, finish, port

SECRET = "The claimant Zorbekian was diagnosed with severe epilepsy in March last year."

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1", start=False)
path = Path(c.dir, "cluster.json")
config = json.loads(path.read_text())
config["settings"]["staging_epoch"] = "2s"
path.write_text(json.dumps(config))
c.start(*c.nodes)
c.healthy()

claim = doc("claim", "Cover for burst pipes is included here.", SECRET)
(claim if os.environ.get("CONTROL") else claim["chunks"][0])["metadata"] = {"next": SECRET}
c.perms(add("doc:claim", "viewer", "user:ana"))
c.search("ana", "pipes", c.put(claim)["token"], wait=True)
c.cli("retract", "claim", "--chunks", "1", "--version", "1")
if "Zorbekian" in str(c.get("ana", "claim")):
    raise RuntimeError("the value is served")
time.sleep(20)  # ten staging epochs
c.healthy()
c.stop(*c.nodes)
files = [
    file.name for file in Path(c.data("index-0-0")).rglob("*") if file.is_file() and b"Zorbekian" in file.read_bytes()
]
finish(files, f"the retracted sentence is still in {files}")
