"""A purge that waits in the list can't be applied, since the old cluster's later hold was applied first.

The list says "keep the line to have it applied", and each try fails with "is on legal hold". CONTROL=1 has no hold.
"""

import os
from pathlib import Path

from lib import ROOT, Cluster, doc, finish, port, say

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
url, key = f"file://{ROOT}/archive", ("--key-file", os.path.join(ROOT, "key"))
old = Cluster(port(7400), *SMALL, name="old")
new = Cluster(port(7400) + 50, *SMALL, name="new")
old.put(doc("memo", "A first text."))
old.cli("archive", "start", url, *key)
new.cli("restore", url, *key)
new.put(doc("memo", "A text that was put here."))
old.cli("purge", "memo")
old.put(doc("memo", "Evidence for the court.", reinstate=True))
if not os.environ.get("CONTROL"):
    old.cli("hold", "memo", "--reason", "matter 4")
old.cli("archive", "hand-over")

say(new.cli("release", check=False).text)
applied = new.cli("catch-up", "--apply", str(Path(new.dir, "missing-restrictions.jsonl")), check=False)
finish(applied.returncode, applied.text)
