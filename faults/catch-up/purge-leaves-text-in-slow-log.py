"""With --slow-search-text, a search that quotes a document stays in the gateway's log after the document's purge.

Cause: the log is the process's standard error, which it can't rewrite. CONTROL=1 logs no text.
"""

import os
from pathlib import Path

from lib import ROOT, Cluster, add, doc, finish, port

SECRET = "Quill has been treated for a long illness"
c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.cli("settings", "--slow-search", "0s", f"--slow-search-text={not os.environ.get('CONTROL')}")
c.put(doc("d", SECRET))
c.perms(add("doc:d", "viewer", "user:ana"))
c.search("ana", SECRET)
c.cli("purge", "d")
logs = [path.name for path in Path(ROOT).rglob("*gateway-0*.log") if SECRET in path.read_text()]
finish(logs, f"the purged text is in these logs: {logs}")
