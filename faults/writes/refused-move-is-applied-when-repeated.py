"""A feed's move is refused for its `expected_version`. The same request, with the same `request_id`, gets another answer
later, and is applied.

Promise C9: a repeated request_id gets the same answer. Cause: gateway/write/loading/move_copies.go, renumberingsOf,
refuses at the gateway, without asking for the request's receipt and without leaving one.
CONTROL=1 sends the put without moved_from.
"""

import os

from lib import Cluster, doc, finish, port

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(21000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "2")


def text(n):
    return f"Water entered the cellar of claim {n} in the night."


c.put(doc("a", text(1)))
body = {
    "documents": [doc("b", text(1), expected_version=1, **({} if CONTROL else {"moved_from": ["a"]}))],
    "load": {"source": "dms"},
    "request_id": "night-1",
}
first = c.call("DocumentService/PutDocuments", body, check=False)
c.put(doc("b", text(2)))
again = c.call("DocumentService/PutDocuments", body, check=False)
finish(first != again, f"first: {first.get('message')}; the repeat: {again.get('message', again)}")
