"""Promise S5. The keyword query EUR1,250 misses "Eur1,250" and "eur1,250". CONTROL=1 asks in small letters."""

import json
import os

from lib import Cluster, add, doc, finish, port, write

c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CONTROL = bool(os.environ.get("CONTROL"))
TEXTS = [f"We paid {code}1,250 for it." for code in ("EUR", "Eur", "eur")]
c.perms(*[add(f"doc:k{i}", "viewer", "user:ana") for i in range(len(TEXTS))])
c.cli("import", write("feed.jsonl", "".join(json.dumps(doc(f"k{i}", text)) + "\n" for i, text in enumerate(TEXTS))))
query = {"user": "ana", "text": "eur1,250" if CONTROL else "EUR1,250", "mode": "SEARCH_MODE_KEYWORD", "limit": 10}
found = [r["text"] for r in c.call("SearchService/Search", query).get("results", [])]
missed = [text for text in TEXTS if text not in found]
finish(bool(missed), f"missed: {missed}")
