"""L1 (input within the limits is accepted), L3 (nothing holds up a revocation), W16.

The links between the permission store's replicas carry 20 Mbit/s, as between sites or when they are congested. A feed
sends one write of 10 MB (10,000 changes with long ids), and repeats it with its request_id as it is told to. Its entry
needs 4 s on the wire, and heartbeats wait behind it, so the followers depose the leader. The next repeat does that to
the next leader. The write is never saved, and meanwhile revocations take seconds.

CONTROL=1 sends the same changes over the same links in 20 writes.
"""

import json
import os
import shutil
import socket
import threading
import time

from lib import ROOT, Cluster, add, finish, port, remove, say

BYTES_A_SECOND = float(os.environ.get("MBIT", 20)) * 125_000
c = Cluster(port(13500), "--shards", "1", "--replicas", "1", "--gateways", "1", start=False)
STORE = c.names("permissions")


def spawn(f, *a):
    threading.Thread(target=f, args=a, daemon=True).start()


def relay(a, b):  # each connection gets the whole rate
    while data := a.recv(16384):
        time.sleep(len(data) / BYTES_A_SECOND)
        b.sendall(data)
    b.close()


def proxy(listener, target):
    while True:
        a, _ = listener.accept()
        try:
            b = socket.create_connection(target)
        except OSError:
            a.close()
            continue
        for x, y in ((a, b), (b, a)):
            x.setsockopt(6, socket.TCP_NODELAY, 1)
            spawn(relay, x, y)


for me in STORE:
    own = os.path.join(ROOT, me)
    shutil.copytree(c.dir, own)
    config = json.load(open(own + "/cluster.json"))
    for n in config["nodes"]:
        if n["name"] in STORE and n["name"] != me:
            listener = socket.create_server(("127.0.0.1", 0))
            host, at = n["addr"].split(":")
            n["addr"] = f"127.0.0.1:{listener.getsockname()[1]}"
            spawn(proxy, listener, (host, int(at)))
    json.dump(config, open(own + "/cluster.json", "w"))
for me in STORE:
    c.start(me, dir=os.path.join(ROOT, me))
c.start(*[n for n in c.nodes if n not in STORE])
c.healthy()
c.perms(add("doc:memo", "viewer", "user:ana"))
changes = [add(f"doc:{i:0500}", "viewer", f"user:{i:0500}") for i in range(10_000)]
size = 500 if os.environ.get("CONTROL") else len(changes)
waits, done, began = [], threading.Event(), time.time()


def revoke():
    while not done.wait(0.3):
        t = time.time()
        c.perms(remove("doc:memo", "viewer", "user:ana"), check=False)
        waits.append(time.time() - t)


spawn(revoke)
at = 0
while at < len(changes) and time.time() - began < 60:
    r = c.call(
        "PermissionService/WritePermissions",
        {"changes": changes[at : at + size], "request_id": f"load-{at}"},
        check=False,
    )
    if "token" in r:
        at += size
    elif r["code"] == "invalid_argument":
        finish(False, "refused: " + r["message"])
    else:
        say(f"{time.time() - began:.0f} s: {r['message']}")
done.set()
terms = {json.loads(line).get("term") for n in STORE for line in open(f"{c.dir}/{n}.log") if "lead" in line} - {None}
finish(
    at < len(changes),
    f"{at} of {len(changes)} changes saved in {time.time() - began:.0f} s; {len(terms)} terms; the "
    f"slowest revocation took {max(waits):.1f} s",
)
