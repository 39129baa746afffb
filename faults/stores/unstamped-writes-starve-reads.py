"""B7, promise 5, W13, O4: queries are refused without a majority, or past 500 ms of clock uncertainty. Here neither
holds, and many are refused.

Two sites are 420 ms apart (round trip). The permission store's majority is at one, and the version store's at the
other, and each site has a gateway. A write waits only 100 ms for its stamp, so each site's writes to its own store go
in unstamped, and readers stamp each with a later fence. While both stores get such writes steadily, each stamp includes
a later write of the other store, and pairs close only seconds apart. Reads take seconds or are refused with "has not
caught up with the stores", for as long as the writes go on. It needs the admin key for the version store's writes.

CONTROL=1 sends the same writes over the same links, each to the other site's gateway, where they get their stamps.
"""

import json
import os
import queue
import shutil
import socket
import threading
import time

from lib import ROOT, Cluster, add, doc, finish, port, say

RTT, RATE, FLIP = (
    float(os.environ.get("RTT", 0.42)),
    float(os.environ.get("RATE", 40)),
    int(bool(os.environ.get("CONTROL"))),
)
c = Cluster(port(13400), "--shards", "1", "--replicas", "1", "--gateways", "2", start=False)


def spawn(f, *a):
    threading.Thread(target=f, args=a, daemon=True).start()


def relay(a, b):
    line = queue.Queue()

    def deliver():
        while (item := line.get())[1]:
            time.sleep(max(0, item[0] - time.monotonic()))
            b.sendall(item[1])
        b.close()

    spawn(deliver)
    while data := a.recv(65536):
        line.put((time.monotonic() + RTT / 2, data))
    line.put((0, b""))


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


for gateway, far in (("gateway-0", "versions"), ("gateway-1", "permissions")):
    own = os.path.join(ROOT, gateway)
    shutil.copytree(c.dir, own)
    config = json.load(open(own + "/cluster.json"))
    for n in config["nodes"]:
        if n["name"].startswith(far):
            listener = socket.create_server(("127.0.0.1", 0))
            host, at = n["addr"].split(":")
            n["addr"] = f"127.0.0.1:{listener.getsockname()[1]}"
            spawn(proxy, listener, (host, int(at)))
    json.dump(config, open(own + "/cluster.json", "w"))
for n in c.nodes:
    c.start(n, dir=os.path.join(ROOT, n) if n.startswith("gateway") else None)
c.healthy()
c.put(doc("memo", "The reserve is two million."), doc("other", "Another."))
c.perms(add("doc:memo", "viewer", "user:ana"))
assert c.sees("ana", "memo") and c.sees("ana", "memo", gw=1)
saved, done = [], threading.Event()


def feed():
    for i in range(10**6):
        spawn(
            lambda i=i: saved.append("token" in c.perms(add("doc:other", "viewer", f"user:u{i}"), gw=FLIP, check=False))
        )
        if done.wait(0.5 / RATE):
            return
        spawn(
            lambda i=i: saved.append(
                "token"
                in c.call(
                    "DocumentService/SetExpiry",
                    {"document_ids": ["other"], "expires_at": f"{9000 - i}-01-01T00:00:00Z"},
                    gw=1 - FLIP,
                    check=False,
                )
            )
        )
        time.sleep(0.5 / RATE)


spawn(feed)
time.sleep(2)
answers = ([], [])
end = time.time() + 30


def read(gw):
    while time.time() < end:
        answers[gw].append(c.get("ana", "memo", gw=gw).get("message"))
        time.sleep(0.2)


spawn(read, 1)
read(0)
status = c.cli("status", check=False)
done.set()
time.sleep(4)
for gw in (0, 1):
    say(f"gateway-{gw}: {sum(map(bool, answers[gw]))} of {len(answers[gw])} reads refused", set(answers[gw]) - {None})
say(
    f"writes saved: {sum(saved)} of {len(saved)}; status exited with {status.returncode}; once the "
    f"writes stop, a read works: {'document' in c.get('ana', 'memo')}"
)
finish(
    sum("caught up" in (m or "") for a in answers for m in a) >= 3,
    f"at a round trip of {RTT * 1000:.0f} ms and {RATE:.0f} writes a second to each store",
)
