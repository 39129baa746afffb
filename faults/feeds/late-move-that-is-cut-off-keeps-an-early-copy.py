"""A feed names a move late, to an id that is served already. While that load runs, the old id's folder gets a wall
against Ana. The load is killed just after the move is recorded, and isn't repeated. The old id has ended, and Ana is
served its text under the new one.

Promise 9: the new id gets all that closed the old one until the move took effect (docs/reference/feeds.md). Cause: a
served id gets one copy before the record and owes another after it, which only its next put makes
(gateway/write/loading/recording.go). A proxy times the wall and the kill. CONTROL=1 sets the wall before the load.
"""

import json
import os
import signal
import socket
import subprocess
import threading

from lib import PICKET, PROCESSES, Cluster, Json, add, doc, finish, port, write

CONTROL, TEXT = os.environ.get("CONTROL"), "We will offer forty million for Quill Limited."
c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def batch(*lines: Json) -> str:
    return write("batch.jsonl", "".join(json.dumps(line) + "\n" for line in lines))


def wall() -> None:
    c.perms(add("folder:deal", "blocked", "user:ana"))
    assert c.sees("ben", "offer-3") and not c.sees("ana", "offer-3")


def relay(source: socket.socket, sink: socket.socket, has_put: threading.Event, is_answer: bool) -> None:
    while data := source.recv(1 << 16):
        if is_answer and has_put.is_set():
            load.kill()
            return
        if not is_answer and b"/PutDocuments" in data:
            if not CONTROL:
                wall()
            has_put.set()
        sink.sendall(data)


def serve() -> None:
    host, number = c.nodes["gateway-0"]["url"].split("//")[1].split(":")
    while True:
        client, gateway, has_put = proxy.accept()[0], socket.create_connection((host, int(number))), threading.Event()
        threading.Thread(target=relay, args=(client, gateway, has_put, False), daemon=True).start()
        threading.Thread(target=relay, args=(gateway, client, has_put, True), daemon=True).start()


proxy = socket.create_server(("127.0.0.1", 0))
threading.Thread(target=serve, daemon=True).start()
c.perms(add("doc:offer-3", "parent", "folder:deal"), add("doc:OFF-3", "parent", "folder:archive"))
c.perms(
    *[add(folder, "viewer", user) for folder in ("folder:deal", "folder:archive") for user in ("user:ana", "user:ben")]
)
c.cli("import", "--source", "dms", batch(doc("offer-3", TEXT), doc("OFF-3", TEXT)))
if CONTROL:
    wall()
late = batch(doc("OFF-3", TEXT, moved_from=["offer-3"], moved_at="2026-01-08T02:00:00Z"))
command = [PICKET, "import", "--url", f"http://127.0.0.1:{proxy.getsockname()[1]}", "--source", "dms", late]
load = subprocess.Popen(command, env={**os.environ, "PICKET_KEY": c.key})
PROCESSES.append(load)
assert load.wait() == -signal.SIGKILL
assert not c.sees("ben", "offer-3") and c.sees("ben", "OFF-3")
finish(c.sees("ana", "OFF-3"), f"the old id has ended, and ana finds {c.texts('ana', 'Quill')}")
