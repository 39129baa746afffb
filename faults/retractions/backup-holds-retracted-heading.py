"""H9 (docs/backup.md: retracted text is "not in a backup"), S7. A heading, which is also the title, is retracted while
its shard pauses, and the gateway goes down. A backup that is taken once the shard is back has the retracted words in
plain text. CONTROL=1 pauses nothing.
"""

import os
import time

from lib import ROOT, Cluster, add, doc, finish, port, say

c = Cluster(port(32180), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
TEXT = "Quillon set fire to his own warehouse"
t = c.perms(add("doc:report", "viewer", "user:ana"))["token"]
v = c.put(doc("report", TEXT, "The roof was repaired in June.", title=TEXT))["token"]
assert c.texts("ana", "roof", t, v, wait=True)
shard = [] if os.environ.get("CONTROL") else c.names("index")
c.pause(*shard)
c.call(
    "DocumentService/RetractDocuments",
    {"retractions": [{"document_id": "report", "chunks": [0], "expected_version": 1}]},
)
time.sleep(3)
c.kill("gateway-0")
c.resume(*shard)
r = c.cli("backup", ROOT + "/backup", check=False)
say(r.text)
if r.returncode:
    finish(False, "the backup was refused")
files = {n: open(os.path.join(d, n), "rb").read() for d, _, names in os.walk(ROOT + "/backup") for n in names}
assert any(b"The roof was repaired" in b for b in files.values()), "the backup can't be read as plain text"
has = {n: b.count(TEXT.encode()) for n, b in files.items() if TEXT.encode() in b}
finish(has, f"the retracted words are in {has}")
