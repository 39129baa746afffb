"""Monday's batch of changes is imported again after Tuesday's, with its old date. Its lines have no source_version. The
superseded text is served again, with exit 0 and no warning, though the import has found the file stale (it would
refuse it a later expiry).

Promise 9: a stale file grants nothing; the brief: no query returns superseded content. reference/importing.md states
this; the contract has no such exception, and `sync` refuses the same file. Cause: ingest/importer/feeds.go, "A stale
... file is loaded like any other". CONTROL=1 repeats Tuesday's.
"""

import json
import os
import time

from lib import Cluster, add, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.perms(add("doc:POL-1", "viewer", "user:ana"))


def batch(name, text, hours_ago):
    path = write(name, json.dumps({"id": "POL-1", "text": text}) + "\n")
    os.utime(path, (time.time() - 3600 * hours_ago,) * 2)
    c.cli("import", "--source", "policies", path)
    return path


monday, tuesday = (
    batch("monday.jsonl", "Flood is covered without limit.", 25),
    batch("tuesday.jsonl", "Flood is excluded.", 1),
)
again = c.cli("import", "--source", "policies", tuesday if os.environ.get("CONTROL") else monday, check=False)
is_old = "without limit" in str(c.get("ana", "POL-1"))
finish(is_old, f"the superseded text is served: {is_old}; exit {again.returncode}, {again.text.splitlines()[0]!r}")
