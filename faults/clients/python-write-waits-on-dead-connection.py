"""X8, X6: the clients fail over, and a write is repeated for 30 s and then raises PicketError.

A firewall or NAT forgets the client's open connections, and drops their packets; new ones work. A revocation goes out
on an old one. Health checks go by a new one and succeed, so the gateway never counts as silent, and the call has no
time limit of its own: it is neither repeated nor given up, though both gateways are well. Needs httpx, and
clients/python/src on PYTHONPATH. CONTROL=1 forgets nothing.
"""

import os
import socket
import threading
import time

import picket

from lib import Cluster, add, doc, finish, port, remove, say

c = Cluster(port(11000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "2")
forgotten_before, kept = 0, []


def firewall(at, to):
    def pump(a, b, opened):
        while (data := a.recv(65536)) and opened > forgotten_before:
            b.sendall(data)

    def accept(server):
        while True:
            a, b = server.accept()[0], socket.create_connection(("127.0.0.1", to))
            kept.append((a, b))
            for pair in ((a, b), (b, a)):
                threading.Thread(target=pump, args=(*pair, time.time()), daemon=True).start()

    threading.Thread(target=accept, args=(socket.create_server(("127.0.0.1", at)),), daemon=True).start()
    return f"http://127.0.0.1:{at}"


client = picket.Client(
    [firewall(port(11000) + 48 + i, int(c.nodes[f"gateway-{i}"]["url"].split(":")[2])) for i in (0, 1)], c.key
)
c.put(doc("home", "Flood is not covered."))
for _ in range(20):
    client.write_permissions([add("doc:home", "viewer", "user:ana")])
if not os.environ.get("CONTROL"):
    forgotten_before = time.time()


def revoke():
    try:
        client.write_permissions([remove("doc:home", "viewer", "user:ana")])
    except picket.PicketError as refused:
        say(refused)


t = threading.Thread(target=revoke, daemon=True)
t.start()
t.join(60)
finish(t.is_alive(), f"the revocation is still waiting after 60 s: {t.is_alive()}; ana reads: {c.sees('ana', 'home')}")
