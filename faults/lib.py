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

PICKET = os.environ.get("PICKET") or sys.exit("set PICKET to the binary's path")
ROOT = tempfile.mkdtemp()
PROCS = []


def port(default):
    return int(os.environ.get("PORT", default))


def _end():
    for p in PROCS:
        if p.poll() is None:
            p.kill()
            p.wait()
    if not os.environ.get("KEEP"):
        shutil.rmtree(ROOT, ignore_errors=True)


atexit.register(_end)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def _broken(kind, err, tb):
    sys.__excepthook__(kind, err, tb)
    _end()
    print("COULD NOT RUN")
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = _broken
threading.excepthook = lambda a: (
    a.exc_type and issubclass(a.exc_type, OSError) or sys.__excepthook__(a.exc_type, a.exc_value, a.exc_traceback)
)


def say(*a):
    print(*a, flush=True)


def finish(fault, text):
    say(("FAULT: " if fault else "ok, not reproduced: ") + text)
    sys.exit(1 if fault else 0)


def within_limits(reply):
    if reply.get("code") in ("invalid_argument", "failed_precondition"):
        finish(False, "refused: " + reply["message"])
    assert "code" not in reply, reply


def write(name, text):
    path = os.path.join(ROOT, name)
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "w") as f:
        f.write(text)
    return path


def rel(o, r, s):
    return {"object": o, "relation": r, "subject": s}


def add(*a):
    return {"add": rel(*a)}


def remove(*a):
    return {"remove": rel(*a)}


def doc(id, *texts, **more):
    return {"id": id, "chunks": [{"text": t} for t in texts], **more}


class Cluster:
    def __init__(s, base, *flags, name="c", start=True):
        s.dir = os.path.join(ROOT, name)
        info = json.loads(
            subprocess.check_output([PICKET, "init", "--dir", s.dir, "--base-port", str(base), "--json", *flags])
        )
        s.key, s.nodes, s.procs = info["admin_key"], {n["name"]: n for n in info["nodes"]}, {}
        if start:
            s.start(*s.nodes)
            s.healthy()

    def names(s, prefix):
        return [n for n in s.nodes if n.startswith(prefix)]

    def start(s, *names, dir=None, flags=()):
        for n in names:
            log = open(os.path.join(s.dir, n + ".log"), "ab")
            s.procs[n] = subprocess.Popen(
                [PICKET, "node", "--dir", dir or s.dir, "--name", n, *flags], stdout=log, stderr=log
            )
            PROCS.append(s.procs[n])

    def kill(s, *names, sig=signal.SIGKILL):
        for n in names:
            s.procs[n].send_signal(sig)
        for n in names:
            s.procs[n].wait()

    def stop(s, *names):
        s.kill(*names, sig=signal.SIGTERM)

    def pause(s, *names):
        for n in names:
            s.procs[n].send_signal(signal.SIGSTOP)
        time.sleep(0.05)

    def resume(s, *names):
        for n in names:
            s.procs[n].send_signal(signal.SIGCONT)

    def data(s, n):
        return s.nodes[n]["data_dir"]

    def wipe(s, *names):
        for n in names:
            shutil.rmtree(s.data(n))

    def cli(s, *args, check=True, timeout=180):
        r = subprocess.run([PICKET, *args, "--dir", s.dir], capture_output=True, text=True, timeout=timeout)
        r.text = (r.stdout + r.stderr).strip()
        if check and r.returncode:
            raise RuntimeError(f"picket {args}: {r.text}")
        return r

    def healthy(s, wait="60s"):
        return s.cli("status", "--wait", wait)

    def call(s, method, body, gw=0, key=None, timeout=40, check=True):
        c = http.client.HTTPConnection(s.nodes[f"gateway-{gw}"]["url"].split("//")[1], timeout=timeout)
        try:
            c.request(
                "POST",
                "/picket.v1." + method,
                json.dumps(body),
                {"Authorization": "Bearer " + (key or s.key), "Content-Type": "application/json"},
            )
            r = c.getresponse()
            out = json.loads(r.read())
        finally:
            c.close()
        if check and r.status != 200:
            raise RuntimeError(f"{method}: {out}")
        return out

    def perms(s, *changes, **k):
        return s.call("PermissionService/WritePermissions", {"changes": list(changes)}, **k)

    def put(s, *docs, **k):
        return s.call("DocumentService/PutDocuments", {"documents": list(docs)}, **k)

    def retract(s, id, **k):
        return s.call("DocumentService/RetractDocuments", {"retractions": [{"document_id": id}]}, **k)

    def search(s, user, text, *tokens, wait=False, limit=10, **k):
        return s.call(
            "SearchService/Search",
            {"user": user, "text": text, "limit": limit, "at_least": list(tokens), "wait_for_index": wait},
            **k,
        )

    def texts(s, *a, **k):
        return [r["text"] for r in s.search(*a, **k).get("results", [])]

    def get(s, user, id, **k):
        return s.call("SearchService/GetDocument", {"user": user, "document_id": id}, check=False, **k)

    def sees(s, user, id, **k):
        r = s.get(user, id, **k)
        if "document" not in r and r.get("code") != "not_found":
            raise RuntimeError(r)
        return "document" in r

    def decode(s, token, **k):
        return s.call("TokenService/DecodeToken", {"token": token}, **k)
