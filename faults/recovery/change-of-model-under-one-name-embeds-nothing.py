"""An embedding service begins to serve new weights under the same name, as a moving tag or an upgraded deployment does.
Picket notices, and refuses puts. The manual's remedy is to change the model by a restore, which the operator follows
to the end: backup, a new cluster with the service's one name, restore, stop the old cluster, catch-up, release. Each
step exits with 0 and `status` passes, but no text was embedded again. The new cluster refuses every put and every
search by vector, just as the old one did, and no flag forces it.

Promise: "The URL now serves another model than it did at first: ... change the model as above" (docs/embeddings.md).
Cause: internal/backup/reembed.go, newReembedder compares only the names of the two spaces, and never asks the
endpoint whether it still gives the backup's record (keys.ModelKey), which the restore then brings along. With
CONTROL=1 the new weights have a new name.
"""

import hashlib
import http.client
import http.server
import json
import os
import re
import threading

from lib import ROOT, Cluster, add, doc, finish, port, say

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


old = Cluster(port(23000), *flags("text-embed:latest"))
old.perms(add("doc:a", "viewer", "user:ana"))
old.put(doc("a", "Water entered the cellar."))
weights = "second"
assert "code" in old.put(doc("b", "Hail broke the roof."), check=False)
old.cli("backup", ROOT + "/backup")
new = Cluster(
    port(23000) + 100, *flags("text-embed:2" if os.environ.get("CONTROL") else "text-embed:latest"), name="new"
)
restore = new.cli("restore", ROOT + "/backup", check=False)
say(restore.text)
if restore.returncode or "another model" in restore.text:
    finish(False, "the restore says so")
old.stop(*reversed(list(old.nodes)))
new.cli("catch-up", old.dir + "/data")
say(new.cli("release", "--accept-gap").text)
new.healthy()
put = new.put(doc("b", "Hail broke the roof."), check=False)
found = new.call(
    "SearchService/Search",
    {"user": "ana", "text": "Water entered the cellar.", "mode": "SEARCH_MODE_VECTOR"},
    check=False,
)
finish(
    "code" in put or not found.get("results"), f"after the change of model, a put gets: {put.get('message', 'stored')}"
)
