"""Held versions wait for a list. Here the hold is released and the document purged. It is then held
again. Release copies the purged text in, and audit kept reads it, although the receipt said that it was erased.

Cause: copyHeld sees a repeat of the list's purge only by the lack of a hold. CONTROL=1 leaves out the new hold.
"""

import os
from pathlib import Path

from lib import ROOT, Cluster, doc, finish, port, say

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
url, key = f"file://{ROOT}/archive", ("--key-file", os.path.join(ROOT, "key"))
old = Cluster(port(7400), *SMALL, name="old")
new = Cluster(port(7400) + 50, *SMALL, name="new")
old.put(doc("memo", "A first text."), doc("other", "Another file."))
old.cli("archive", "start", url, *key)
new.cli("restore", url, *key)
new.put(doc("other", "A text that was put here."))
old.cli("purge", "other")  # which makes a line wait
old.cli("purge", "memo")
held = old.put(doc("memo", "Quill has been ill.", reinstate=True))["versions"][0]
old.cli("hold", "memo", "--reason", "matter 4")
old.cli("archive", "hand-over")

say(new.cli("release", check=False).text)
new.cli("catch-up", "--apply", str(Path(new.dir, "missing-restrictions.jsonl")))
new.cli("hold", "memo", "--release", "--reason", "matter 4")
say(new.cli("purge", "memo").text)
if not os.environ.get("CONTROL"):
    new.cli("hold", "memo", "--reason", "matter 5")
say(new.cli("release").text)
new.healthy()
kept = new.cli("audit", "kept", "memo", "--version", held, check=False)
finish("Quill" in kept.text, f"after the purge: {kept.text!r}")
