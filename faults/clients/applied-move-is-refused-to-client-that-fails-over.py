"""A feed loads a move (`moved_from`, with `expected_version`) by the Python client. The link to its gateway stalls for
a second, so the client also sends the request, under the same request_id, to the other gateway. The first copy is
applied. The second is refused for good, and that is what the caller gets: failed_precondition, '"b" is at version 1,
not 0'. The caller takes it that somebody else has written that id, and that nothing was done, though the new id is
served and the old one has ended. About one such failover in ten. HOW=repeat shows the same cause with no race: a
move that was refused gets another answer when it is repeated, and is applied.

Promises C9 and I1: a repeated request_id gets the same answer; the clients never say that nothing was done if
something may have been. Cause: gateway/write/loading/move_copies.go renumberingsOf refuses at the gateway, without
asking for the request's receipt (as tryPatch does) and without leaving one. readFor reads the moves and then the
documents, at two revisions, so a copy that commits in between leaves the move looking new and its condition failed.
CONTROL=1 holds the first copy until the second has been answered (with HOW=repeat, the put has no moved_from).
"""

import http.client
import os
import random
import socket
import threading
import time

import picket

from lib import Cluster, add, doc, finish, port, say

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(21000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "2")


def text(n):
    return f"Water entered the cellar of claim {n} in the night."


if os.environ.get("HOW") == "repeat":
    c.put(doc("a", text(1)))
    body = {
        "documents": [doc("b", text(1), expected_version=1, **({} if CONTROL else {"moved_from": ["a"]}))],
        "load": {"source": "dms"},
        "request_id": "night-1",
    }
    first = c.call("DocumentService/PutDocuments", body, check=False)
    c.put(doc("b", text(2)))
    again = c.call("DocumentService/PutDocuments", body, check=False)
    finish(first != again, f"first: {first.get('message')}; the repeat: {again.get('message', again)}")


class Links:
    """Proxies for both gateways. The one that a put takes first stalls until the put has come by the other too."""

    def __init__(s):
        s.stalled, s.armed, s.lock, listeners = (
            None,
            False,
            threading.Lock(),
            [socket.create_server(("127.0.0.1", 0)) for _ in range(2)],
        )
        s.urls = [f"http://127.0.0.1:{line.getsockname()[1]}" for line in listeners]
        for gw, line in enumerate(listeners):
            threading.Thread(target=s.accept, args=(gw, line), daemon=True).start()

    def arm(s):
        s.stalled, s.go, s.armed = None, threading.Event(), True

    def accept(s, gw, line):
        while True:
            threading.Thread(target=s.serve, args=(gw, line.accept()[0]), daemon=True).start()

    def serve(s, gw, caller):
        f = caller.makefile("rb")
        while first := f.readline():
            headers = http.client.parse_headers(f)
            body = f.read(int(headers.get("Content-Length", 0)))
            is_put = b"PutDocuments" in first and s.armed
            with s.lock:
                if is_put and s.stalled is None:
                    s.stalled = gw
            slow = s.armed and s.stalled == gw
            if slow:
                s.go.wait(5)
            elif is_put and not CONTROL:
                s.go.set()
                time.sleep(random.uniform(0, 0.03))
            with socket.create_connection(tuple(c.nodes[f"gateway-{gw}"]["url"][7:].split(":"))) as g:
                g.sendall(first + "".join(f"{k}: {v}\r\n" for k, v in headers.items()).encode() + b"\r\n" + body)
                r = http.client.HTTPResponse(g)
                r.begin()
                answer = r.read()
            if slow:
                time.sleep(0.3)
            elif is_put:
                s.go.set()
            head = "".join(
                f"{k}: {v}\r\n" for k, v in r.getheaders() if k.lower() not in ("content-length", "transfer-encoding")
            )
            caller.sendall(f"HTTP/1.1 {r.status} X\r\n{head}Content-Length: {len(answer)}\r\n\r\n".encode() + answer)


wrong, tries, end = [], [], time.time() + 60


def feed(i):
    links = Links()
    client = picket.Client(links.urls, c.key)
    for n in range(i, 1000, 6):
        if len(wrong) >= 3 or time.time() > end:
            return
        a, b = f"a{n}", f"b{n}"
        links.armed = False
        c.perms(add("doc:" + b, "viewer", "user:ana"))
        client.put([doc(a, text(n))], load={"source": "dms"})
        links.arm()
        tries.append(n)
        try:
            client.put([doc(b, text(n), moved_from=[a], expected_version=0)], load={"source": "dms"})
        except picket.PicketError as e:
            if e.code == "failed_precondition" and c.sees("ana", b):
                wrong.append(str(e))
            else:
                say("  ", e)
        time.sleep(0.35)


feeds = [threading.Thread(target=feed, args=(i,)) for i in range(6)]
[f.start() for f in feeds]
[f.join() for f in feeds]
assert wrong or len(tries) > 100, len(tries)
finish(
    bool(wrong),
    f"{len(wrong)} of {len(tries)} moves that failed over were applied, and refused to their caller: {wrong[:1]}",
)
