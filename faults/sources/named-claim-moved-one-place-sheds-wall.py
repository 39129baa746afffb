"""A feed repeats an old shift's moved_from. Each place in its queue has a clerk, and each claim a claimant's name.
A walled claim moves down one place on a night with new reserves. Its wall stays behind. CONTROL=1 keeps the reserves.
"""

import json
import os
import random

from lib import Cluster, add, doc, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
FEEDS, PLACES, CLOSED = 8, 12, 4


def is_served(feed):
    r = random.Random(feed)
    clerks = ["N" + "".join(r.choices("abcdefghijklmnop", k=6)) for _ in range(PLACES)]
    phones = r.sample(range(1000, 9999), PLACES)
    newcomer, *claims = r.sample(range(10000, 99999), PLACES + 1)
    ids = [f"f{feed}r{i}" for i in range(PLACES)]

    def load(queue, night):
        docs = []
        for i, claim in enumerate(queue):
            reserve = random.Random(f"{claim} {0 if CONTROL else night}").randrange(100000)
            name = "N" + str(claim).translate(str.maketrans("0123456789", "abcdefghij"))
            text = f"Claim C{claim} of {name} has a reserve of {reserve} euros."
            place = f"This place in the queue is handled by clerk {clerks[i]} on extension {phones[i]}."
            docs.append(doc(ids[i], text, place, moved_from=[ids[i - 1]] if night and i else []))
        path = write(f"feed{feed}.jsonl", "".join(json.dumps(d) + "\n" for d in docs))
        say(c.cli("import", "--source", f"feed{feed}", path).text)

    c.perms(add("folder:open", "viewer", "user:ana"), *[add("doc:" + i, "parent", "folder:open") for i in ids])
    load(claims[1:], 0)
    load(claims, 1)
    c.perms(add("doc:" + ids[CLOSED], "blocked", "user:ana"))
    load([*claims[:CLOSED], newcomer, claims[CLOSED], *claims[CLOSED + 2 :]], 2)
    return f"C{claims[CLOSED]}" in json.dumps(c.get("ana", ids[CLOSED + 1]))


served = [feed for feed in range(FEEDS) if is_served(feed)]
finish(bool(served), f"ana reads the closed claim at its next id in {len(served)} of {FEEDS} feeds: {served}")
