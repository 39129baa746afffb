"""A slow sync of documents is overtaken by the next one, which withdraws a deleted row. The slow one then puts that row
again, and is killed. No later sync withdraws the row, and each exits with 0, so it is served for good.

Promise: `sync` "withdraws the documents of its source that it lacks" (docs/reference/keeping-up.md), and promise 8:
no late write reopens what a later one closed. Cause: the newer sync strikes the id off the roster, and only the
older one's last step enrols it again (settleRoster in ingest/importer/lacking.go). A proxy makes the older sync
slow. CONTROL=1 doesn't kill it.
"""

import http.client
import http.server
import json
import os
import subprocess
import threading
import time

from lib import PICKET, PROCESSES, Cluster, add, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
waits, goes_on = threading.Event(), threading.Event()


class Proxy(http.server.BaseHTTPRequestHandler):
    def do_POST(s):
        body = (
            s.rfile.read(5)[:0]
            if s.headers["Transfer-Encoding"]
            else s.rfile.read(int(s.headers["Content-Length"] or 0))
        )
        is_put = s.path.endswith("/PutDocuments")
        if is_put:
            waits.set()
            goes_on.wait(60)
        g = http.client.HTTPConnection(c.nodes["gateway-0"]["url"].split("//")[1], timeout=60)
        g.request(s.command, s.path, body, {k: v for k, v in s.headers.items() if k.lower() != "transfer-encoding"})
        r = g.getresponse()
        reply = r.read()
        if is_put and r.status == 200 and not os.environ.get("CONTROL"):
            return slow.kill()
        s.send_response(r.status)
        for k, v in r.getheaders():
            if k.lower() not in ("content-length", "transfer-encoding"):
                s.send_header(k, v)
        s.send_header("Content-Length", str(len(reply)))
        s.end_headers()
        s.wfile.write(reply)

    do_GET = do_POST

    def log_message(s, *_):
        pass


proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
threading.Thread(target=proxy.serve_forever, daemon=True).start()


def export(night, *first):
    time.sleep(1.1)
    rows = [{"id": "CLM-1", "text": text} for text in first] + [
        {"id": f"CLM-{i}", "text": f"Claim number {i} is open."} for i in range(2, 30)
    ]
    return "sync", "--source", "claims", write(f"{night}/claims.jsonl", "".join(json.dumps(r) + "\n" for r in rows))


c.perms(add("doc:CLM-1", "viewer", "user:ana"))
c.cli(*export(1, "Filed here by mistake."))
slow = subprocess.Popen(
    [PICKET, *export(2, "Filed here by mistake, and edited."), "--url", f"http://127.0.0.1:{proxy.server_port}"],
    env={**os.environ, "PICKET_KEY": c.key, "XDG_CACHE_HOME": c.dir + "-cache"},
)
PROCESSES.append(slow)
assert waits.wait(30)
c.cli(*export(3))
assert not c.sees("ana", "CLM-1")
goes_on.set()
slow.wait(90)
codes = [c.cli(*export(night), check=False).returncode for night in (4, 5)]
finish(
    c.sees("ana", "CLM-1"),
    f"after two more syncs without the row (exits {codes}), it is served: {c.sees('ana', 'CLM-1')}",
)
