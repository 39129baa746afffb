"""X6, X8, W16, W2: after an attempt that may have taken effect, a client must not report that nothing was done. A put
is applied, and its answer is lost. It had used up the embedding quota, so the client's own repeat is refused, and the
caller gets a final failed_precondition, "nothing was done", for a version that is being served. CONTROL=1 loses no
answer.
"""

import http.client
import http.server
import json
import os
import threading

import picket

from lib import Cluster, add, doc, finish, port

CONTROL, BASE = bool(os.environ.get("CONTROL")), port(11000)
quota, lose = [1], [False]


def serve(at, handle):
    class H(http.server.BaseHTTPRequestHandler):
        def do_POST(h):
            if not (answer := handle(h, h.rfile.read(int(h.headers.get("Content-Length", 0))))):
                return  # hangs up
            h.send_response(answer[0])
            for name, value in answer[2]:
                h.send_header(name, value)
            h.end_headers()
            h.wfile.write(answer[1])

        do_GET = do_POST

        def log_message(*_):
            pass

    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", at), H).serve_forever, daemon=True).start()


def embed(h, body):
    quota[0] -= 1
    if quota[0] < 0:
        return 429, b'{"error": {"code": "insufficient_quota"}}', []
    return 200, json.dumps({"data": [{"index": 0, "embedding": [1] * 64}]}).encode(), []


def proxy(h, body):
    up = http.client.HTTPConnection(c.nodes["gateway-0"]["url"].split("//")[1])
    up.request(h.command, h.path, body, dict(h.headers))
    r = up.getresponse()
    data = r.read()
    if lose[0] and r.status == 200 and h.path.endswith("PutDocuments"):
        lose[0] = False
        return None
    return r.status, data, [x for x in r.getheaders() if x[0] != "Transfer-Encoding"]


serve(BASE + 48, embed)
serve(BASE + 49, proxy)
c = Cluster(
    BASE,
    "--shards",
    "1",
    "--replicas",
    "1",
    "--store-replicas",
    "1",
    "--gateways",
    "1",
    "--dimensions",
    "64",
    "--embedding-model",
    "mock",
    "--embedding-url",
    f"http://127.0.0.1:{BASE + 48}/v1",
)
c.perms(add("doc:a", "viewer", "user:ana"))
url, faults = f"http://127.0.0.1:{BASE + 49}", []
with picket.Client(url, c.key) as client:
    lose[0] = not CONTROL
    try:
        client.put([doc("a", "A draft.")])
    except picket.PicketError as e:
        if e.code != "unavailable" and c.sees("ana", "a"):
            faults.append(f"Python: {e}")
finish(faults, "; ".join(faults) + "; yet the document is served" if faults else "the caller is told the truth")
