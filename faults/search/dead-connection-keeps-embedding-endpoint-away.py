"""The embedding endpoint speaks HTTPS with HTTP/2, as hosted ones do. One connection to it dies in silence, as when a
firewall or NAT forgets it or a balancer's host is lost. The service itself is well, and answers every new
connection. But the gateway sends all its calls down the dead one: every search is by words alone and partial, and
every put hangs, for nine minutes.

Promise: reference/embedding.md, "the gateway tries the service twice a second, and they are hybrid again once it
answers". Cause: endpoint.New (internal/text/embed/endpoint/endpoint.go) clones http.DefaultTransport, which has no
HTTP2.SendPingTimeout, and a call that times out only resets its stream. So Client.Watch never makes a new
connection. CONTROL=1 loses the same connection, but the service offers only HTTP/1.1. WAIT is how many seconds the
gateway gets (60).
"""

import hashlib
import http.client
import json
import os
import re
import socket
import ssl
import subprocess
import threading
import time

from lib import PICKET, ROOT, Cluster, add, doc, finish, port

CONTROL, WAIT, D, PORT = os.environ.get("CONTROL"), int(os.environ.get("WAIT", 60)), 64, port(9300)


def vector(text):
    rows = [
        hashlib.shake_128(w.encode()).digest(D)
        for w in re.findall(r"\w+", text.lower().replace("inundation", "flood")) or ["none"]
    ]
    return [sum(b - 127.5 for b in column) for column in zip(*rows, strict=False)]


def answer(body):
    return json.dumps(
        {"data": [{"index": i, "embedding": vector(t)} for i, t in enumerate(json.loads(body)["input"])]}
    ).encode()


def http2(conn, f):
    def send(kind, flags, stream, data=b""):
        conn.sendall(len(data).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + data)

    f.read(24)
    send(4, 0, 0, b"\0\3" + (100).to_bytes(4, "big"))
    send(8, 0, 0, (1 << 30).to_bytes(4, "big"))
    bodies = {}
    while head := f.read(9):
        data, kind, flags, stream = (
            f.read(int.from_bytes(head[:3], "big")),
            head[3],
            head[4],
            int.from_bytes(head[5:], "big"),
        )
        if kind in (4, 6) and not flags & 1:
            send(kind, 1, 0, data if kind == 6 else b"")  # settings and pings are acknowledged
        if kind == 0:
            bodies[stream] = bodies.get(stream, b"") + data
        if kind == 0 and flags & 1:
            send(1, 4, stream, b"\x88")
            send(0, 1, stream, answer(bodies.pop(stream)))


def http1(conn, f):
    while f.readline():
        body = answer(f.read(int(http.client.parse_headers(f)["Content-Length"])))
        conn.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))


keys = os.path.join(ROOT, "certificates", "keys")  # only for a certificate that names 127.0.0.1
subprocess.run([PICKET, "init", "--dir", os.path.dirname(keys), "--tls"], check=True, capture_output=True)
os.environ["SSL_CERT_FILE"] = keys + "/ca.pem"
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
tls.load_cert_chain(keys + "/gateway-0/api.pem", keys + "/gateway-0/api.key")
tls.set_alpn_protocols(["http/1.1"] if CONTROL else ["h2", "http/1.1"])
listener, callers = socket.create_server(("127.0.0.1", PORT + 39)), []


def serve(conn):
    conn = tls.wrap_socket(conn, server_side=True)
    (http2 if conn.selected_alpn_protocol() == "h2" else http1)(conn, conn.makefile("rb"))


def accept():
    while True:
        conn, (_, caller) = listener.accept()
        callers.append(caller)
        threading.Thread(target=serve, args=(conn,), daemon=True).start()


threading.Thread(target=accept, daemon=True).start()

c = Cluster(
    PORT,
    "--shards",
    "1",
    "--replicas",
    "1",
    "--store-replicas",
    "1",
    "--gateways",
    "2",
    "--dimensions",
    str(D),
    "--embedding-model",
    "m",
    "--embedding-url",
    f"https://127.0.0.1:{PORT + 39}/v1",
)
tokens = [c.perms(add("doc:a", "viewer", "user:ana"))["token"], c.put(doc("a", "flood"))["token"]]
assert c.texts("ana", "inundation", *tokens, wait=True) == ["flood"]
dead = ",".join(map(str, callers))
subprocess.run(
    ["nft", "-f", "-"],
    text=True,
    check=True,
    input=f"""table ip lost {{
    chain i {{ type filter hook input priority 0; tcp sport {{ {dead} }} tcp dport {PORT + 39} drop; }}
}}
""",
)
began = time.time()
assert c.texts("ana", "inundation", gw=1) == ["flood"], "the service answers the other gateway"
while time.time() - began < WAIT:
    found = c.search("ana", "inundation")
    if not found.get("partial"):
        finish(False, f"searches are hybrid again after {time.time() - began:.0f} s")
    time.sleep(1)
try:
    put = c.put(doc("b", "storm"), check=False, timeout=20).get("code", "is saved")
except TimeoutError:
    put = "hangs"
finish(
    True,
    f"{WAIT} s on, the service answers the other gateway, but this one says {found['interpreted']!r}, and a put {put}",
)
