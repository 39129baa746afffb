"""D2, I4, B9; docs/operations.md#status and docs/index.md#limits: documents whose content no index node has are mended
by putting them again.

A shard's only voter (or, with REPLICAS=3, all three) comes back with an empty disk. status says "put those documents
again", and the feed does. Its load is acknowledged, as UNCHANGED, and stores nothing; a plain put with the document's
own source_version is acknowledged and skipped. The documents stay unreadable, and every search of the cluster stays
partial. (picket import of the same file waits for over 100 s, and mends nothing.)

CONTROL=1 leaves the disk alone.
"""

import os

from lib import Cluster, add, doc, finish, port, say

c = Cluster(
    port(12900),
    "--shards",
    "1",
    "--replicas",
    os.environ.get("REPLICAS", "1"),
    "--store-replicas",
    "1",
    "--gateways",
    "1",
)


def feed():
    loaded = c.call(
        "DocumentService/PutDocuments", {"documents": [doc("claim", "The roof fell in.")], "load": {"source": "feed"}}
    )
    return loaded["outcomes"], c.put(doc("policy", "The roof is covered.", source_version=7))["versions"]


c.perms(add("doc:claim", "viewer", "user:ana"), add("doc:policy", "viewer", "user:ana"))
feed()
index = c.names("index")
c.kill(*index)
if not os.environ.get("CONTROL"):
    c.wipe(*index)
c.start(*index)
say(*[each for each in c.cli("status", "--wait", "8s", check=False).text.splitlines() if "again" in each][:1])
say("put again:", feed())
status = c.cli("status", "--wait", "8s", check=False).returncode
lost = [d for d in ("claim", "policy") if "document" not in c.get("ana", d)]
found = c.search("ana", "roof")
finish(
    bool(lost),
    f"after both were put again and acknowledged, {lost} can't be read; a search finds "
    f"{len(found.get('results', []))} of 2, partial {found.get('partial', False)}; status exits "
    f"{status}",
)
