"""12.5 misses "$ 12.50" in a row of prices whose label ends in a digit. CONTROL=1 uses labels without one."""

import os

from lib import Cluster, add, doc, finish, port

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
LABELS = ["Spring", "Dividend"] if CONTROL else ["Q1", "Dividend 2025"]
ROWS = [f"{label} $ 10.25 $ 12.50 $ 13.75" for label in LABELS]
c.perms(*[add(f"doc:d{i}", "viewer", "user:ana") for i in range(len(ROWS))])
token = c.put(*[doc(f"d{i}", row) for i, row in enumerate(ROWS)])["token"]
query = {"user": "ana", "text": "12.5", "mode": "SEARCH_MODE_KEYWORD", "at_least": [token], "wait_for_index": True}
found = [r["text"] for r in c.call("SearchService/Search", query).get("results", [])]
missed = [row for row in ROWS if row not in found]
finish(bool(missed), f"12.5 misses {missed}")
