"""Text that is reinstated under a new id while its shard is down is held back again by the next load (W6, I13).

Cause: gateway/write/loading/marks.go. payEarlier lifts the marks of what the latest version serves, but settleInherited
takes over all of the old id's. CONTROL=1 leaves the shard up.
"""

import os
import time

from lib import Cluster, Json, add, doc, finish, port

TEXTS = ["Cover for burst pipes is included.", "Storm damage to fences is excluded entirely."]

c = Cluster(port(21000), "--shards", "2", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
ids = [f"claim{i}" for i in range(8)]  # some of each shard
shard = [] if os.environ.get("CONTROL") else ["index-0-0"]


def load(documents: list[Json]) -> None:
    c.call("DocumentService/PutDocuments", {"documents": documents, "load": {"source": "feed"}})


def lacking() -> list[str]:
    return [d for d in ids if c.get("ana", d + "-new")["document"]["chunks"][1].get("text") != TEXTS[1]]


c.perms(*[add(f"doc:{d}{ending}", "viewer", "user:ana") for d in ids for ending in ("", "-new")])
load([doc(d, *TEXTS) for d in ids])
c.kill(*shard)
retractions = [{"document_id": d, "chunks": [1], "expected_version": 1} for d in ids]
c.call("DocumentService/RetractDocuments", {"retractions": retractions})
load([doc(d + "-new", *TEXTS, moved_from=[d], moved_at="2026-01-01T00:00:00Z") for d in ids])
c.put(*[doc(d + "-new", *TEXTS, reinstate=True) for d in ids])
c.start(*shard)
c.healthy()
time.sleep(10)  # for the fingerprints
before = lacking()
load([doc(d + "-new", *TEXTS, "The excess is two hundred pounds.") for d in ids])
after = lacking()
finish(after, f"of {len(ids)} documents, {len(before)} lack the reinstated chunk, and {len(after)} after the next load")
