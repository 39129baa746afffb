"""O9. With --keep-superseded, a document is retracted whole after a backup, and then corrected. The restored cluster
corrects it too before the catch-up, and auditors go on reading the retracted version. CONTROL=1 catches up first.
"""

import json
import os

from lib import ROOT, Cluster, doc, finish, port
from reports import SMALL

FLAGS = (*SMALL, "--keep-superseded", "720h")

old = Cluster(port(23000), *FLAGS, name="old")
old.put(doc("claim", "Mr Quill has a heart condition."))
old.cli("backup", ROOT + "/backup")
old.cli("retract", "claim")
old.put(doc("claim", "The pipe burst on Tuesday.", reinstate=True))
old.stop(*old.nodes)

new = Cluster(port(23000) + 100, *FLAGS, name="new")
new.cli("restore", ROOT + "/backup")
new.cli("release", "--accept-gap")
new.healthy()
if os.environ.get("CONTROL"):
    new.cli("catch-up", old.dir + "/data", check=False)
new.put(doc("claim", "The pipe burst on Wednesday."))
new.cli("catch-up", old.dir + "/data", check=False)
try:
    kept = "heart" in json.dumps(new.call("RetentionService/ReadKept", {"document_id": "claim", "version": 1}))
except RuntimeError as e:
    assert "is not kept" in str(e), e
    kept = False
finish(kept, f"auditors read the retracted version: {kept}")
