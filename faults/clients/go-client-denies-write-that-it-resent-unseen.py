"""`picket grant` (or any program with the Go client) sends a write on a connection that it has used before. The write
is applied, and the connection is reset before the answer comes. Its key is revoked just then. The command reports a
plain "unauthenticated", which means that nothing was done, though the grant is in force and the user reads the
document. On a new connection the same fault gives "unavailable: an attempt may have taken effect". HOW=kill kills
the gateway instead, and the repeat goes to another.

Promise I1 (docs/reference/api.md): the clients never say that nothing was done if something may have been. "Once an
attempt at a write may have taken effect, a repeat's refusal for its key or by the embedding service is reported as
unavailable." Cause: client/balancer.go Do sets Idempotency-Key, so net/http itself sends a write again whenever a
reused connection breaks before the answer's first byte, even though the request had been written whole. call.go
never learns of that attempt: `reached` and `unsure` stay false (if the gateway is dead, it sees only the second
dial's error, and takes Op == "dial" for "never sent"). EMBEDDING_FAILED and resource_exhausted ("nothing was done")
pass through the same gap. The Python client has no such gap. CONTROL=1 has the proxy close the connection after each
answer, so that the write goes on a new one.
"""

import http.client
import os
import socket
import struct
import subprocess
import threading
import time

from lib import PICKET, Cluster, doc, finish, port, say

CONTROL, KILL = bool(os.environ.get("CONTROL")), os.environ.get("HOW") == "kill"
c = Cluster(port(21000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "2")
c.put(doc("claim", "The claimant has a diagnosis."))
key = c.call("CredentialService/CreateKey", {"name": "clerk", "scopes": ["permissions"]})["secret"]
listeners, lost = [socket.create_server(("127.0.0.1", 0)) for _ in range(2)], []


def serve(caller, gw):
    f = caller.makefile("rb")
    while first := f.readline():
        headers = http.client.parse_headers(f)
        body = f.read(int(headers.get("Content-Length", 0)))
        with socket.create_connection(tuple(c.nodes[f"gateway-{gw}"]["url"][7:].split(":"))) as g:
            g.sendall(first + "".join(f"{k}: {v}\r\n" for k, v in headers.items()).encode() + b"\r\n" + body)
            r = http.client.HTTPResponse(g)
            r.begin()
            answer = r.read()
        say(f"  gateway-{gw}", first.split()[1].decode().split("/")[-1], r.status, r.getheader("Picket-Reason") or "")
        if b"WritePermissions" in first and r.status == 200 and not lost:  # it is applied: lose the answer
            lost.append(gw)
            c.call("CredentialService/RevokeKey", {"name": "clerk"})
            if KILL:
                c.kill(f"gateway-{gw}")
                listeners[gw].shutdown(socket.SHUT_RDWR)
            caller.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            break
        head = (
            "".join(
                f"{k}: {v}\r\n" for k, v in r.getheaders() if k.lower() not in ("content-length", "transfer-encoding")
            )
            + "Connection: close\r\n" * CONTROL
        )
        caller.sendall(f"HTTP/1.1 {r.status} X\r\n{head}Content-Length: {len(answer)}\r\n\r\n".encode() + answer)
        if CONTROL:
            break
    f.close()
    caller.close()


def accept(gw):
    while True:
        threading.Thread(target=serve, args=(listeners[gw].accept()[0], gw), daemon=True).start()


for gw in range(2):
    threading.Thread(target=accept, args=(gw,), daemon=True).start()
if KILL:  # the client's first two calls must go to one gateway, so the other is out of reach until the fault
    second = listeners[1].getsockname()
    listeners[1].shutdown(socket.SHUT_RDWR)
    listeners[1].close()

    def reopen():
        while not lost:
            time.sleep(0.001)
        listeners[1] = socket.create_server(second)
        accept(1)

    threading.Thread(target=reopen, daemon=True).start()
urls = [f"http://127.0.0.1:{p}" for p in [listeners[0].getsockname()[1]] + ([second[1]] if KILL else [])]
r = subprocess.run(
    [PICKET, "grant", "--url", ",".join(urls), "doc:claim", "viewer", "user:ana"],
    env={**os.environ, "PICKET_KEY": key},
    capture_output=True,
    text=True,
    timeout=90,
)
told = (r.stdout + r.stderr).strip()
assert lost and c.sees("ana", "claim", gw=1), told
finish(
    r.returncode != 0 and "may have" not in told and "may or may not" not in told,
    f"the grant is in force, and the command exits with {r.returncode}: {told}",
)
