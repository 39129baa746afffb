"""X8 (docs/integrating.md#python): the blocking Client may be shared between threads, and a call answers or raises
PicketError.

`check` takes any iterable, and reads it on the client's event loop. A generator that calls the client, such as
`client.check((r.citation for q in questions for r in client.search(q, user=u)), user=u)`, so waits for the loop that it
blocks. From then on every call of every thread hangs for good, revocations included. Needs httpx, and
clients/python/src on PYTHONPATH.

CONTROL=1 passes a list.
"""

import os
import threading

import picket

from lib import Cluster, add, doc, finish, port, remove, say

c = Cluster(port(11000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
client = picket.Client(c.nodes["gateway-0"]["url"], c.key)
client.write_permissions([add("doc:home", "viewer", "user:ana")])
client.search(
    "flood",
    user="ana",
    wait_for_index=True,
    at_least=[client.put([doc("home", "Flood is not covered.", "Fire is.")]).token],
)


def ends(call, within):
    t = threading.Thread(target=call, daemon=True)
    t.start()
    t.join(within)
    return not t.is_alive()


citations = (r.citation for question in ("flood", "fire") for r in client.search(question, user="ana"))
if os.environ.get("CONTROL"):
    citations = list(citations)
checked = ends(lambda: say(client.check(citations, user="ana")), 5)
revoked = ends(lambda: client.write_permissions([remove("doc:home", "viewer", "user:ana")]), 45)
finish(
    not (checked and revoked),
    f"check ended: {checked}; another thread's revocation ended within 45 s: {revoked}; ana reads: "
    f"{c.sees('ana', 'home')}",
)
