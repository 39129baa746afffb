"""A feed without `source_version` corrects a claim. Its earlier batch is then copied, which gives it a new date, and is
loaded again. The replaced text is served again, and the import exits with 0.

Promise 9: a stale file brings back no replaced text. Cause: only a file's date orders lines without a number, so the
copy looks like an edit back (journal/one-gate-for-feeds.md). CONTROL=1 copies the batch with its date.
"""

import json
import os
import shutil

from lib import ROOT, Cluster, add, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def load(path: str) -> int:
    return c.cli("import", "--source", "claims", path, check=False).returncode


c.perms(add("doc:CLM-1", "viewer", "user:ana"))
monday = write("monday.jsonl", json.dumps({"id": "CLM-1", "text": "The witness is Mrs Okafor."}) + "\n")
assert not load(monday)
assert not load(write("tuesday.jsonl", json.dumps({"id": "CLM-1", "text": "The witness is not named."}) + "\n"))
assert c.texts("ana", "witness") == ["The witness is not named."]
copy = shutil.copy2 if os.environ.get("CONTROL") else shutil.copy
code = load(copy(monday, ROOT + "/copy.jsonl"))
found = c.texts("ana", "witness")
finish("Okafor" in str(found), f"the import exits with {code}, and ana finds {found}")
