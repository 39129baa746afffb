"""The embedding service is out of quota on a night when one row of a table has new text, and another, whose text is
unchanged, has passed its retention date. The sync fails, and the expired row goes on being served, night after
night, until the quota is back. A row that was deleted that night is withdrawn.

Promise (concepts.md): 'A change that closes access applies at once'; (reference/importing.md): 'A load's expiry
counts unless its line is outdated'. Beside a bad row of permissions, an import does apply earlier expiries. Cause:
internal/ingest/importer/documents.go sends an expiry only in its document's batch, which the gateway refuses whole,
and shortenExpiries doesn't run after that. CONTROL=1 leaves the quota alone.
"""

import hashlib
import http.server
import json
import os
import threading

from lib import Cluster, add, finish, port, say, write

CONTROL = os.environ.get("CONTROL")
SMALL = ("--store-replicas", "1", "--replicas", "1", "--shards", "1", "--gateways", "1")


class Endpoint(http.server.BaseHTTPRequestHandler):
    spent = False

    def log_message(s, *a):
        pass

    def do_POST(s):
        texts = json.loads(s.rfile.read(int(s.headers["Content-Length"])))["input"]
        data = [
            {"index": n, "embedding": [x / 255 - 0.5 for x in hashlib.shake_128(t.encode()).digest(128)]}
            for n, t in enumerate(texts)
        ]
        out = json.dumps(
            {
                "error": {
                    "message": "You exceeded your current quota",
                    "code": "insufficient_quota",
                    "type": "insufficient_quota",
                }
            }
            if s.spent
            else {"data": data}
        ).encode()
        s.send_response(429 if s.spent else 200)
        s.send_header("Content-Length", str(len(out)))
        s.end_headers()
        s.wfile.write(out)


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Endpoint)
threading.Thread(target=server.serve_forever, daemon=True).start()
c = Cluster(
    port(7400),
    *SMALL,
    "--dimensions",
    "128",
    "--embedding-model",
    "m",
    "--embedding-url",
    f"http://127.0.0.1:{server.server_port}/v1",
)
c.perms(add("doc:A", "viewer", "user:ana"), add("doc:B", "viewer", "user:ana"))


def sync(*rows):
    r = c.cli(
        "sync", "--source", "claims", write("rows.jsonl", "".join(json.dumps(x) + "\n" for x in rows)), check=False
    )
    say(r.returncode, r.text)


B = {"id": "B", "text": "A bicycle was stolen from the shed."}
sync({"id": "A", "text": "Hail dented the bonnet."}, B)
assert c.sees("ana", "B")
Endpoint.spent = not CONTROL
sync({"id": "A", "text": "Hail dented the bonnet and the roof."}, {**B, "expires_at": "2020-01-01"})
finish(c.sees("ana", "B"), "the expired row is " + ("served" if c.sees("ana", "B") else "not served"))
