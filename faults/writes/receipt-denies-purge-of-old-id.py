"""A renamed document is purged. The receipt and `audit changes` say that its old id was purged with it, but `purge OLD
--receipt` says that it "has not been purged, or has been put again since". Neither is true.

Promise: H7 (a receipt is true of every copy).

Cause: gateway/write/purge.go receipt needs a record under PurgesPrefix, which store/versions/purge.go writes only
for the id that was named; the other ids have only PurgedPrefix. CONTROL=1 purges by the old id.
"""

import json
import os

from lib import Cluster, doc, finish, port, say, write

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c = Cluster(port(7400), *SMALL)
TEXT = "Mr Quill was treated for a heart condition in the spring."
for line in doc("old", TEXT), doc("new", TEXT, moved_from=["old"], moved_at="2026-01-08T00:00:00Z"):
    c.cli("import", write("feed.jsonl", json.dumps(line) + "\n"))
say(c.cli("purge", "old" if os.environ.get("CONTROL") else "new").text)
assert "purged" in c.cli("audit", "changes", "doc:old").text
r = c.cli("purge", "old", "--receipt", check=False)
finish("has not been purged" in r.text, r.text.splitlines()[0])
