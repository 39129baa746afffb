"""A put of a document is held up, here by the embedding service. Meanwhile the document is purged, and the receipt
calls it erased. The put then goes on, and is refused. But its content has reached the index node's disk, where it stays
until a later sweep.

Promise 11: a purge's receipt is true of every copy. Cause: content is staged before its commit, and index/latecomers.go
refuses only what the replica saw ended, or what was staged in an epoch that has closed. CONTROL=1 lets the put end
before the purge.
"""

import json
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from lib import Cluster, doc, finish, port

is_asked, may_answer = threading.Event(), threading.Event()


class Embedder(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        texts = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["input"]
        if "confirmed" in str(texts):
            is_asked.set()
            may_answer.wait()
        self.send_response_only(200)
        self.end_headers()
        self.wfile.write(
            json.dumps({"data": [{"index": i, "embedding": [0.125] * 64} for i in range(len(texts))]}).encode()
        )


service = ThreadingHTTPServer(("127.0.0.1", 0), Embedder)
threading.Thread(target=service.serve_forever, daemon=True).start()
model = (
    "--dimensions",
    "64",
    "--embedding-model",
    "m",
    "--embedding-url",
    f"http://127.0.0.1:{service.server_port}/v1",
)
c = Cluster(port(7400), *model, "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
TITLE = "Diagnosis of Mr Quillfeather"


def files_with_title() -> list[str]:
    return [
        path.name
        for path in Path(c.data("index-0-0"), "content").glob("*.blobs")
        if TITLE.encode() in path.read_bytes()
    ]


c.put(doc("claim", "The claimant may have a diagnosis.", title=TITLE))
assert files_with_title()
put = ThreadPoolExecutor().submit(c.put, doc("claim", "The diagnosis is confirmed.", title=TITLE), check=False)
try:
    assert is_asked.wait(10)
    if os.environ.get("CONTROL"):
        may_answer.set()
        put.result()
    receipt = json.loads(c.cli("purge", "claim", "--wait", "20s", "--json").stdout)
finally:
    may_answer.set()
assert receipt["erased"] == ["index-0-0"]
answer = put.result()
finish(
    files_with_title(),
    f"the put got {answer.get('code', 'a token')}, and after the receipt the title is in {files_with_title()}",
)
