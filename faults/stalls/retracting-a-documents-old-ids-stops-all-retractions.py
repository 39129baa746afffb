"""No fault. A feed gives each day's edition of a rate table a new id, and says moved_from. After five years somebody
retracts all 1,825 ids, in one request of 50 KB (HOW=expiry gives them an expiry). The VERSION store applies nothing
else for over ten seconds: other keys' retractions and puts are refused as NO_MAJORITY, so what they withdraw is
served meanwhile. The time goes as the square of the chain: 1 s for 400 ids, 5 s for 1,000, and by that rule eight
minutes at the limit of 10,000.

Promise: L1 and L4 (nothing holds up a restriction; a request of up to 10,000 items works). Cause:
internal/store/versions/feed_closings.go. placeHeirsOf, and then walk.later and addFeedMoves, call standsFor for each
id of the request, and each call walks and decodes the whole rest of the chain again, in the one thread that applies
writes. The version store rehearses nothing, and state/budget.go allows 134 million steps. CONTROL=1 loads the same
ids without moved_from.
"""

import os
import threading
import time

from lib import Cluster, doc, finish, port

IDS = int(os.environ.get("IDS", 1825))
c = Cluster(port(13300), "--shards", "1", "--replicas", "1", "--gateways", "1")
records, legal = [c.cli("key", "create", "--scope", "documents", n).stdout.strip() for n in ("records", "legal")]
c.put(*[doc(f"memo{i}", "canteen menu") for i in range(1000)])
days = [time.strftime("%Y-%m-%d", time.gmtime(time.time() - (IDS - i) * 86400)) for i in range(IDS)]
ids = ["rates-" + day for day in days]
for i, id in enumerate(ids):
    move = (
        {"moved_from": [ids[i - 1]], "moved_at": days[i] + "T00:00:00Z"} if i and not os.environ.get("CONTROL") else {}
    )
    c.call(
        "DocumentService/PutDocuments",
        {"documents": [doc(id, f"The flood rate is {i} pence.", **move)], "load": {"source": "feed"}},
    )
c.healthy()
waits, done = [], threading.Event()


def retract():
    for i in range(1000):
        began = time.time()
        reply = c.retract(f"memo{i}", key=legal, check=False)
        waits.append((time.time() - began, reply.get("code", "ok")))
        if done.is_set() and "code" not in reply:
            return
        time.sleep(0.1)


other = threading.Thread(target=retract)
other.start()
time.sleep(1)
began = time.time()
if os.environ.get("HOW") == "expiry":
    reply = c.call(
        "DocumentService/SetExpiry",
        {"document_ids": ids, "expires_at": "2035-01-01T00:00:00Z"},
        key=records,
        check=False,
    )
else:
    reply = c.call(
        "DocumentService/RetractDocuments",
        {"retractions": [{"document_id": id} for id in ids]},
        key=records,
        check=False,
    )
done.set()
other.join()
finish(
    max(waits)[0] > 3,
    f"retractions went on after {time.time() - began:.1f} s. The slowest took {max(waits)[0]:.1f} s, and {sum(code != 'ok' for _, code in waits)} were refused. "
    f"The request got: {reply.get('code', 'ok')} {reply.get('message', '')[:90]}",
)
