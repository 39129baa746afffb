"""Shared rig: real picket processes on loopback. Every process is ended by its own id."""

import atexit
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import dataclass
from types import TracebackType
from typing import Any, NoReturn

Json = dict[str, Any]

PICKET: str = os.environ.get("PICKET") or sys.exit("set PICKET to the binary's path")
ROOT = tempfile.mkdtemp()
PROCESSES: list[subprocess.Popen[bytes]] = []


def port(default: int) -> int:
    return int(os.environ.get("PORT", default))


def _end() -> None:
    for process in PROCESSES:
        if process.poll() is None:
            process.kill()
            process.wait()
    if not os.environ.get("KEEP"):
        shutil.rmtree(ROOT, ignore_errors=True)


def _broken(kind: type[BaseException], error: BaseException, traceback: TracebackType | None) -> NoReturn:
    sys.__excepthook__(kind, error, traceback)
    _end()
    say("COULD NOT RUN")
    os._exit(2)


def _broken_thread(args: threading.ExceptHookArgs) -> None:
    if not issubclass(args.exc_type, OSError):  # a fault that a script injects breaks its own connections
        threading.__excepthook__(args)


atexit.register(_end)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
sys.excepthook = _broken
threading.excepthook = _broken_thread


def say(*words: object) -> None:
    print(*words, flush=True)


def finish(fault: object, text: str) -> NoReturn:
    say(("FAULT: " if fault else "ok, not reproduced: ") + text)
    sys.exit(1 if fault else 0)


def within_limits(answer: Json) -> None:
    """Ends the script if its trigger was refused as malformed or too large, which is a mend too."""
    if answer.get("code") in ("invalid_argument", "failed_precondition"):
        finish(False, "refused: " + answer["message"])
    assert "code" not in answer, answer


def write(name: str, text: str) -> str:
    path = os.path.join(ROOT, name)
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "w") as file:
        file.write(text)
    return path


def rel(target: str, relation: str, subject: str) -> Json:
    return {"object": target, "relation": relation, "subject": subject}


def add(target: str, relation: str, subject: str) -> Json:
    return {"add": rel(target, relation, subject)}


def remove(target: str, relation: str, subject: str) -> Json:
    return {"remove": rel(target, relation, subject)}


def doc(document_id: str, *texts: str, **more: object) -> Json:
    return {"id": document_id, "chunks": [{"text": text} for text in texts], **more}


@dataclass
class Result:
    """How a command ended. text has both of its outputs."""

    returncode: int
    stdout: str
    stderr: str
    text: str

    def check_returncode(self) -> None:
        if self.returncode:
            raise RuntimeError(self.text)


class Cluster:
    """A cluster that is running and healthy, unless start is false."""

    def __init__(self, base_port: int, *flags: str, name: str = "c", start: bool = True) -> None:
        self.dir = os.path.join(ROOT, name)
        made = json.loads(self.cli("init", "--base-port", str(base_port), "--json", *flags).stdout)
        self.key: str = made["admin_key"]
        self.nodes: dict[str, Json] = {node["name"]: node for node in made["nodes"]}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        if start:
            self.start(*self.nodes)
            self.healthy()

    def start(self, *names: str, dir: str | None = None, flags: tuple[str, ...] = ()) -> None:
        for node in names:
            with open(os.path.join(self.dir, node + ".log"), "ab") as log:
                command = [PICKET, "node", "--dir", dir or self.dir, "--name", node, *flags]
                self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)
            PROCESSES.append(self.processes[node])

    def names(self, prefix: str) -> list[str]:
        return [node for node in self.nodes if node.startswith(prefix)]

    def stop(self, *names: str) -> None:
        for node in names:
            self.processes[node].terminate()
        for node in names:
            self.processes[node].wait()

    def kill(self, *names: str) -> None:
        for node in names:
            self.processes[node].kill()
        for node in names:
            self.processes[node].wait()

    def data(self, node: str) -> str:
        return str(self.nodes[node]["data_dir"])

    def wipe(self, *names: str) -> None:
        for node in names:
            shutil.rmtree(self.data(node))

    def pause(self, *names: str) -> None:
        for node in names:
            self.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(0.05)

    def resume(self, *names: str) -> None:
        for node in names:
            self.processes[node].send_signal(signal.SIGCONT)

    def cli(self, *args: str, check: bool = True, timeout: float = 180) -> Result:
        done = subprocess.run([PICKET, *args, "--dir", self.dir], capture_output=True, text=True, timeout=timeout)
        result = Result(done.returncode, done.stdout, done.stderr, (done.stdout + done.stderr).strip())
        if check and result.returncode:
            raise RuntimeError(f"picket {args}: {result.text}")
        return result

    def healthy(self, wait: str = "60s") -> Result:
        return self.cli("status", "--wait", wait)

    def call(
        self, method: str, body: Json, gw: int = 0, key: str = "", timeout: float = 40, check: bool = True
    ) -> Json:
        connection = http.client.HTTPConnection(self.nodes[f"gateway-{gw}"]["url"].split("//")[1], timeout=timeout)
        headers = {"Authorization": "Bearer " + (key or self.key), "Content-Type": "application/json"}
        try:
            connection.request("POST", "/picket.v1." + method, json.dumps(body), headers)
            response = connection.getresponse()
            answer: Json = json.loads(response.read())
        finally:
            connection.close()
        if check and response.status != 200:
            raise RuntimeError(f"{method}: {answer}")
        return answer

    def perms(self, *changes: Json, **options: Any) -> Json:
        return self.call("PermissionService/WritePermissions", {"changes": list(changes)}, **options)

    def put(self, *documents: Json, **options: Any) -> Json:
        return self.call("DocumentService/PutDocuments", {"documents": list(documents)}, **options)

    def retract(self, document_id: str, **options: Any) -> Json:
        return self.call("DocumentService/RetractDocuments", {"retractions": [{"document_id": document_id}]}, **options)

    def search(self, user: str, text: str, *tokens: str, wait: bool = False, limit: int = 10, **options: Any) -> Json:
        request = {"user": user, "text": text, "limit": limit, "at_least": list(tokens), "wait_for_index": wait}
        return self.call("SearchService/Search", request, **options)

    def texts(self, user: str, text: str, *tokens: str, **options: Any) -> list[str]:
        return [result["text"] for result in self.search(user, text, *tokens, **options).get("results", [])]

    def get(self, user: str, document_id: str, **options: Any) -> Json:
        return self.call(
            "SearchService/GetDocument", {"user": user, "document_id": document_id}, check=False, **options
        )

    def sees(self, user: str, document_id: str, **options: Any) -> bool:
        answer = self.get(user, document_id, **options)
        if "document" not in answer and answer.get("code") != "not_found":
            raise RuntimeError(answer)
        return "document" in answer
