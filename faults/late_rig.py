"""A one-replica cluster behind a proxy in which one request can be made to lie, until its caller has pressed Ctrl-C."""

import http.client
import os
import signal
import socket
import subprocess
import threading

from lib import PICKET, PROCS, Cluster, port, say

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
_listener = socket.create_server(("127.0.0.1", 0))
_stuck, _wanted, _arrived = [], [], threading.Semaphore(0)


def _ask(request):
    with socket.create_connection(tuple(c.nodes["gateway-0"]["url"].split("//")[1].split(":"))) as g:
        g.sendall(request)
        r = http.client.HTTPResponse(g)
        r.begin()
        body = r.read()
    headers = "".join(
        f"{k}: {v}\r\n" for k, v in r.getheaders() if k.lower() not in ("content-length", "transfer-encoding")
    )
    return r, f"HTTP/1.1 {r.status} X\r\n{headers}Content-Length: {len(body)}\r\n\r\n".encode() + body


def _serve(caller):
    f = caller.makefile("rb")
    while first := f.readline():
        headers = http.client.parse_headers(f)
        body = f.read(
            5 if headers.get("Transfer-Encoding") else int(headers.get("Content-Length", 0))
        )  # only an empty body is chunked
        request = first + "".join(f"{k}: {v}\r\n" for k, v in headers.items()).encode() + b"\r\n" + body
        if all(w.encode() in request for w in _wanted) and headers.get("Picket-Basis", "none") != "none":
            _stuck.append(request)
            _arrived.release()
        else:
            caller.sendall(_ask(request)[1])


def _accept():
    while True:
        threading.Thread(target=_serve, args=(_listener.accept()[0],), daemon=True).start()


threading.Thread(target=_accept, daemon=True).start()


def abandon(words, *args):
    """Runs a command by way of the proxy, and interrupts it once its write that has all of the words lies there."""
    _wanted[:] = words
    p = subprocess.Popen(
        [PICKET, *args, "--url", f"http://127.0.0.1:{_listener.getsockname()[1]}"],
        env={**os.environ, "PICKET_KEY": c.key},
        stderr=subprocess.DEVNULL,
    )
    PROCS.append(p)
    assert _arrived.acquire(timeout=20), args
    p.send_signal(signal.SIGINT)
    assert p.wait() != 0


def deliver():
    while _stuck:
        r, _ = _ask(_stuck.pop())
        say("  a late copy:", r.status, r.getheader("Picket-Reason") or "applied")
