"""S9, S3, promise 7, X8. Needs httpx, langchain-core, and clients/python/src on PYTHONPATH.

(a) PicketRetriever(client=..., where=...) takes the argument that client.search takes, or LangChain's usual
search_kwargs, and drops it in silence. Void claims are returned. (b) With a shard down, client.search says partial. The
retriever returns the short list with no sign of it.

CONTROL=1 passes the filter in options, and has options ask for require_complete.
"""

import os
import warnings

import picket
from picket.langchain import PicketRetriever

from lib import Cluster, add, doc, finish, port, say

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(13100), "--shards", "2", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
token = c.put(
    *[
        doc(f"claim-{i}", f"Flood claim number {i}.", metadata={"status": "void" if i % 2 else "open"})
        for i in range(20)
    ]
)["token"]
c.search(
    "ana",
    "flood",
    token,
    c.perms(*[add(f"doc:claim-{i}", "viewer", "user:ana") for i in range(20)])["token"],
    wait=True,
)
WHERE, faults = {"status": {"eq": "open"}}, []
with picket.Client([c.nodes["gateway-0"]["url"]], c.key) as client:
    for name in ["options"] if CONTROL else ["where", "search_kwargs"]:
        try:
            found = PicketRetriever(
                client=client, user="ana", k=20, **{name: WHERE if name == "where" else {"where": WHERE}}
            ).invoke("flood")
        except (TypeError, ValueError):
            continue
        assert found
        if void := sum(d.metadata["status"] == "void" for d in found):
            faults.append(f"{name}=: {void} void claims")
    c.kill(c.names("index")[0])
    try:
        with warnings.catch_warnings(record=True) as warned:
            found = PicketRetriever(
                client=client, user="ana", k=20, options={"require_complete": True} if CONTROL else {}
            ).invoke("flood")
        if len(found) < 20 and not warned and "partial" not in repr(found):
            faults.append(f"{len(found)} of 20 documents, and no word of partial")
    except picket.PicketError as e:
        say("refused:", e)
finish(bool(faults), "; ".join(faults))
