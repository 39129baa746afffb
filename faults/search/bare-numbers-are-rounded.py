"""S8: metadata returns exactly as written. S9: `where` keeps exactly what it describes; the only stated limit is to
quote numbers "from 2^53 up".

A bare JSON number in `metadata` is kept as written, but the same number goes through a float64 in `where` and in
`metadata_lists`. So `eq` and `lte` of a document's own long decimal miss it, `not` keeps it, and a list's 1200.50 comes
back as 1200.5, all without an error. CONTROL=1 uses numbers that a float64 gives back.
"""

import http.client
import json
import os

from lib import Cluster, add, finish, port, within_limits

RATE, ITEM = ("0.125", "1200.5") if os.environ.get("CONTROL") else ("1234567890.123456789", "1200.50")
c = Cluster(port(8220), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def send(method, text):
    link = http.client.HTTPConnection(c.nodes["gateway-0"]["url"].split("//")[1])
    link.request(
        "POST", "/picket.v1." + method, text, {"Authorization": "Bearer " + c.key, "Content-Type": "application/json"}
    )
    return json.loads(link.getresponse().read())


stored = send(
    "DocumentService/PutDocuments",
    '{"documents": [{"id": "d", "chunks": [{"text": "flood"}], '
    f'"metadata": {{"rate": {RATE}}}, "metadata_lists": {{"sums": [{ITEM}]}}}}]}}',
)
within_limits(stored)
[result] = c.search("ana", "flood", stored["token"], c.perms(add("doc:d", "viewer", "user:ana"))["token"], wait=True)[
    "results"
]
assert result["metadata"]["rate"] == RATE
wrong = (
    []
    if result["metadataLists"]["sums"] == [ITEM]
    else [f"the list item {ITEM} is returned as {result['metadataLists']['sums'][0]}"]
)
for condition, expected in (('{"eq": %s}', 1), ('{"gte": %s}', 1), ('{"lte": %s}', 1), ('{"not": {"eq": %s}}', 0)):
    reply = send("SearchService/Search", '{"user": "ana", "text": "flood", "where": {"rate": %s}}' % (condition % RATE))
    if reply.get("code") != "invalid_argument" and len(reply.get("results", [])) != expected:
        wrong.append(f"{condition % RATE} gives {1 - expected} results")
finish(wrong, "; ".join(wrong))
