"""The model is changed as the manual says: restore a backup into a cluster with the new model, catch up, release. The
catch-up deletes the record of the new model, since the old cluster has none. If the gateway is restarted before its
first search or put, it believes whatever answers next. Here the service has come back with the old weights: every
search by vector is wrong, and none is `partial`. The wrong model is then recorded for good, so once the right one is
back, every put is refused.

Promise: a call that another model answers is refused, and the cluster keeps its model's vector
(docs/reference/embedding.md). Cause: internal/backup/catchup_replay.go, eachDifference deletes each control record
that only this cluster has, but for credentials; that includes keys.ModelKey of its own space, which the restore
wrote. With CONTROL=1 there is no catch-up, and the searches are refused.
"""

import hashlib
import http.client
import http.server
import json
import os
import re
import threading

from lib import ROOT, Cluster, add, doc, finish, port

SMALL, D = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1"), 384
weights = "first"


def vector(text):
    rows = [hashlib.shake_128((weights + w).encode()).digest(D) for w in re.findall(r"\w+", text.lower()) or ["none"]]
    return [sum(b - 127.5 for b in column) for column in zip(*rows, strict=False)]


class Service(http.server.BaseHTTPRequestHandler):
    def do_POST(h):
        texts = json.loads(h.rfile.read(int(h.headers["Content-Length"])))["input"]
        data = json.dumps({"data": [{"index": i, "embedding": vector(t)} for i, t in enumerate(texts)]}).encode()
        h.send_response(200)
        h.send_header("Content-Length", str(len(data)))
        h.end_headers()
        h.wfile.write(data)

    def log_message(*_):
        pass


service = http.server.ThreadingHTTPServer(("127.0.0.1", port(23000) + 49), Service)
service.handle_error = lambda *_: None
threading.Thread(target=service.serve_forever, daemon=True).start()


def flags(name):
    return (
        *SMALL,
        "--dimensions",
        str(D),
        "--embedding-model",
        name,
        "--embedding-url",
        f"http://127.0.0.1:{service.server_port}/v1",
    )


old = Cluster(port(23000), *flags("first"))
texts = [f"peril{i} struck site{i} during month{i}" for i in range(20)]
old.perms(*[add(f"doc:d{i}", "viewer", "user:ana") for i in range(20)])
old.put(*[doc(f"d{i}", t) for i, t in enumerate(texts)])
old.cli("backup", ROOT + "/backup")
old.stop(*reversed(list(old.nodes)))
weights = "second"
new = Cluster(port(23000) + 100, *flags("second"), name="new")
new.cli("restore", ROOT + "/backup")
if not os.environ.get("CONTROL"):
    new.cli("catch-up", old.dir + "/data")
new.cli("release", "--accept-gap")
new.healthy()
new.stop("gateway-0")
weights = "first"
new.start("gateway-0")
new.healthy()


def ask(t):
    return new.call(
        "SearchService/Search", {"user": "ana", "text": t, "mode": "SEARCH_MODE_VECTOR", "limit": 1}, check=False
    )


wrong = sum(
    "results" in a and not a.get("partial") and a["results"][0]["text"] != t for a, t in ((ask(t), t) for t in texts)
)
weights = "second"
finish(
    wrong > 5,
    f"{wrong} of 20 texts find another; with the right model back, a put is {new.put(doc('x', 'hail'), check=False).get('code', 'stored')}",
)
