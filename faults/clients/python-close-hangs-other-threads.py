"""X8: Client "is safe to share between threads", and failures raise PicketError. If one thread closes it, as a server
does when it shuts down or replaces its key, others that have a call under way wait for ever. CONTROL=1 stops them
before it closes.
"""

import os
import sys
import threading
import time

import picket

from lib import Cluster, add, doc, finish, port

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(11000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")

c.put(doc("a", "water"))
c.perms(add("doc:a", "viewer", "user:ana"))
hung = 0
for _trial in range(5):
    client, going = picket.Client(c.nodes["gateway-0"]["url"], c.key), True

    def work():
        try:
            while going:
                client.search("water", user="ana")
        except BaseException:
            pass  # any error will do

    threads = [threading.Thread(target=work, daemon=True) for _ in range(8)]
    for t in threads:
        t.start()
    time.sleep(0.5)
    if CONTROL:
        going = False
        [t.join() for t in threads]
    client.close()
    deadline = time.time() + 15
    for t in threads:
        t.join(max(0, deadline - time.time()))
    if hung := sum(t.is_alive() for t in threads):
        break
sys.stderr = open(os.devnull, "w")  # asyncio lists the abandoned tasks at exit
finish(hung, f"{hung} of 8 threads still wait 15 s after close()")
