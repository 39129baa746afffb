"""E7, W16 (docs/embedding-endpoint.md#when-it-fails): a 429 is `resource_exhausted` and a 5xx `unavailable`, a put
repeats the call for 30 s, and `picket status` warns. Only what the service calls too large is sent in halves.

A 429 or 5xx whose words match the pattern for sizes, such as Bedrock's throttle "Too many tokens, please wait before
trying again." or a proxy's "took too long", is taken for "too large". After one such answer a short chunk is cut in
two, and the mean of the halves' vectors is stored for good in place of its own. If it lasts, the put fails at once as
`failed_precondition`, which no client repeats, and status is silent. CONTROL=1 words the same answers otherwise.
"""

import http.client
import http.server
import json
import math
import os
import random
import threading

from lib import Cluster, add, doc, finish, port

CONTROL, failing, asked = bool(os.environ.get("CONTROL")), [], []


def vector(text):
    r = random.Random(text)
    return [r.gauss(0, 1) for _ in range(64)]


class Service(http.server.BaseHTTPRequestHandler):
    def do_POST(s):
        texts = json.loads(s.rfile.read(int(s.headers["Content-Length"])))["input"]
        asked.append(texts)
        status, body = (
            failing.pop()
            if failing
            else (200, {"data": [{"index": i, "embedding": vector(t)} for i, t in enumerate(texts)]})
        )
        s.send_response(status)
        s.end_headers()
        s.wfile.write(json.dumps(body).encode())

    def log_message(*_):
        pass


at = port(11000) + 49
threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", at), Service).serve_forever, daemon=True).start()
c = Cluster(
    port(11000),
    "--shards",
    "1",
    "--replicas",
    "1",
    "--store-replicas",
    "1",
    "--gateways",
    "1",
    "--embedding-model",
    "m",
    "--embedding-url",
    f"http://127.0.0.1:{at}/v1",
)
text = (
    "Flood damage caused by rivers and tides is not covered under this policy, unless the schedule names "
    "it and its premium was paid before the loss."
)
faults = []
for status, words, code in (
    (429, "Too many tokens, please wait before trying again.", "resource_exhausted"),
    (504, "The server took too long to respond.", "unavailable"),
):
    answer, id = (status, {"error": {"message": "Try again later." if CONTROL else words}}), f"d{status}"
    failing[:] = [answer]
    c.perms(add("doc:" + id, "viewer", "user:ana"))
    c.put(doc(id, text))
    stored, own = c.get("ana", id)["document"]["chunks"][0]["vector"], vector(text)
    if sum(a * b for a, b in zip(stored, own, strict=False)) / math.hypot(*own) / math.hypot(*stored) < 0.99:
        faults.append(f"after one {status} the stored vector is the mean of {len(asked[-1])} parts")
    failing[:] = [answer] * 1000
    got = c.put(doc(id + "b", text), check=False).get("code")
    if got != code:
        faults.append(f"a lasting {status} gives {got}")
    if "embedding endpoint" not in c.cli("status", check=False).text:
        faults.append(f"status doesn't warn of the {status}")
finish(faults, "; ".join(faults) or "both are repeated and reported as documented")
