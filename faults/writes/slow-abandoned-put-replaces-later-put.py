"""Promise 8. A bare put waits 0.1 s for its vectors, at a gateway that is running. Its caller gives up, behind a proxy
that keeps the connection. Another gateway acknowledges a newer text, and the put then replaces it.
With CONTROL=1 the connection is closed.
"""

import contextlib
import http.client
import http.server
import json
import os
import threading
import time

from lib import Cluster, add, doc, finish, port

asked, answer = threading.Event(), threading.Event()


class Service(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        texts = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["input"]
        if "Draft" in texts[0]:
            asked.set()
            answer.wait()
        body = json.dumps({"data": [{"index": i, "embedding": [1.0] * 64} for i in range(len(texts))]}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        with contextlib.suppress(OSError):  # the gateway hangs up when its caller does
            self.wfile.write(body)

    def log_message(self, *_):
        pass


service = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Service)
threading.Thread(target=service.serve_forever, daemon=True).start()
embedding = ("--embedding-model", "m", "--embedding-url", f"http://127.0.0.1:{service.server_port}/v1")
shape = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "2", "--dimensions", "64")
c = Cluster(port(23000), *shape, *embedding)
c.perms(add("doc:claim", "viewer", "user:ana"))
headers = {"Authorization": "Bearer " + c.key, "Content-Type": "application/json"}
for i in range(10):  # on a busy machine the put may take over 250 ms
    time.sleep(0.6)
    asked.clear()
    answer.clear()
    proxy = http.client.HTTPConnection(c.nodes["gateway-0"]["url"].split("//")[1], timeout=10)
    body = json.dumps({"documents": [doc("claim", f"Draft {i}.")]})
    proxy.request("POST", "/picket.v1.DocumentService/PutDocuments", body, headers)
    assert asked.wait(10)
    time.sleep(0.1)  # here the caller gives up
    if os.environ.get("CONTROL"):
        proxy.close()
    c.put(doc("claim", f"Final {i}."), gw=1)
    answer.set()
    time.sleep(0.4)
    if "Draft" in str(c.get("ana", "claim")):
        finish(True, f"in try {i + 1} the abandoned put replaced the later one")
finish(False, "every later put held")
