"""Promise 5, B7, W16 (queries are refused without a majority; errors name the cause). A gateway pauses for 1.5 s. On
waking it sometimes fails searches with NO_MAJORITY, though every store replica has been up throughout. CONTROL=1 pauses
nothing.
"""

import os
import threading
import time

from lib import Cluster, add, doc, finish, port, say

c = Cluster(port(32380), "--shards", "1", "--replicas", "1", "--gateways", "1")
t = c.perms(add("doc:claim", "viewer", "user:ana"))["token"]
v = c.put(doc("claim", "claim file"))["token"]
assert c.texts("ana", "claim", t, v, wait=True)
replies, running = [], True


def ask():
    while running:
        replies.append(c.search("ana", "claim", check=False))
        time.sleep(0.002)


threads = [threading.Thread(target=ask) for _ in range(6)]
gateway = [] if os.environ.get("CONTROL") else ["gateway-0"]
for x in threads:
    x.start()
for _ in range(20):
    time.sleep(0.5)
    c.pause(*gateway)
    time.sleep(1.5 if gateway else 0)
    c.resume(*gateway)
time.sleep(1)
running = False
for x in threads:
    x.join()
failed = [r["message"] for r in replies if "code" in r]
say(set(failed))
finish([m for m in failed if "majority" in m], f"{len(failed)} of {len(replies)} searches were refused")
