"""X6 (docs/api.md, From Go): on `unavailable` or a broken connection the Go client tries the other gateways, and so it
does when one is silent.

picket suspend, which uses that client, is given two URLs, one of them by way of a proxy. The other gateway is healthy
all along. (a) The proxy's gateway is gone, and it answers 504, which Connect reads as `unavailable`. The client returns
that at once, and tries no other. (b) The connection that carries the write is dropped in silence (a NAT or firewall has
forgotten it), while new connections work. Health checks pass, so the client waits. In both the suspension is not made.
CONTROL=1: the proxy answers 502 in (a), and closes the connection in (b).
"""

import os
import socket
import subprocess
import threading

from lib import PICKET, Cluster, add, doc, finish, port, say

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(13000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "2")


def address(n):
    return tuple(c.nodes[n]["url"].split("//")[1].split(":"))


def proxy(mode):
    listener = socket.create_server(("127.0.0.1", 0))

    def serve(caller):
        with caller:
            while request := caller.recv(65536):
                if not request.startswith(b"GET"):
                    used.add(mode)
                if mode == "504":
                    caller.sendall(b"HTTP/1.1 %d X\r\nContent-Length: 0\r\n\r\n" % (502 if CONTROL else 504))
                elif request.startswith(b"GET /readyz"):
                    with socket.create_connection(address("gateway-0")) as g:
                        g.sendall(request)
                        caller.sendall(g.recv(65536))
                elif CONTROL:
                    return

    def accept():
        while True:
            threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


c.put(doc("memo", "The reserve is two million."))
used, failed = set(), []
for mode in ("504", "drop"):
    urls = proxy(mode) + "," + c.nodes["gateway-1"]["url"]
    for i in range(20):  # until the client picks the proxy first
        user = f"{mode}-{i}"
        c.perms(add("doc:memo", "viewer", "user:" + user))
        try:
            said = subprocess.run(
                [PICKET, "suspend", "user:" + user, "--url", urls],
                env={**os.environ, "PICKET_KEY": c.key},
                capture_output=True,
                text=True,
                timeout=45,
            ).stderr.strip()
        except subprocess.TimeoutExpired:
            said = "no answer in 45 s"
        if mode in used:
            break
    assert mode in used
    say(mode + ":", said or "saved")
    if c.sees(user, "memo"):
        failed.append(mode)
finish(bool(failed), f"the client did not go on to the healthy gateway in: {failed}")
