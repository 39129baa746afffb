"""A sentence moves from a memo into a file in another folder. While the import runs, and the memo still serves the
sentence, its folder gets a wall against Ana. The import is killed just after its put. Ana is served the sentence in the
other file, also after the next import.

Promise 9: restrictions stick, even those written while an import runs, and after an interruption
(docs/reference/importing.md). Cause: such a wall reaches the taker only with the copy that follows the puts
(importer/file_moves.go), and nothing records that this is owed. A proxy times the wall and the kill. CONTROL=1 sets the
wall before the import.
"""

import os
import signal
import socket
import subprocess
import threading

from lib import PICKET, PROCESSES, ROOT, Cluster, add, finish, port, write

CONTROL, SECRET = os.environ.get("CONTROL"), "The Leeds office will close at the end of June."
c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def wall() -> None:
    c.perms(add("folder:files/board", "blocked", "user:ana"))
    assert SECRET in str(c.get("ben", "files/board/memo.txt")) and "Leeds" not in str(c.texts("ana", "Leeds"))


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
c.perms(add("folder:files", "viewer", "user:ana"), add("folder:files", "viewer", "user:ben"))
write("files/board/memo.txt", "Pay rises are frozen until the spring.\n\n" + SECRET)
write("files/staff/news.txt", "The canteen opens at noon on weekdays.")
c.cli("import", "--folders", ROOT + "/files")
write("files/board/memo.txt", "Pay rises are frozen until the spring.")
write("files/staff/news.txt", "The canteen opens at noon on weekdays.\n\n" + SECRET)
if CONTROL:
    wall()
command = [PICKET, "import", "--url", f"http://127.0.0.1:{proxy.getsockname()[1]}", "--folders", ROOT + "/files"]
load = subprocess.Popen(command, env={**os.environ, "PICKET_KEY": c.key})
PROCESSES.append(load)
assert load.wait() == -signal.SIGKILL
c.cli("import", "--folders", ROOT + "/files")
assert SECRET in str(c.get("ben", "files/staff/news.txt")) and not c.sees("ana", "files/board/memo.txt")
finish(c.sees("ana", "files/staff/news.txt"), f"after the next import ana finds {c.texts('ana', 'Leeds')}")
