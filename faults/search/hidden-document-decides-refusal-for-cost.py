"""Two clusters that differ only in what the user may not see must give the same answer. A search that meets its best
chunks first never reads the 5,000 worse ones that its exclusion rules out. One that meets those first is refused.
Hidden documents have a shard merge its segments, which puts rows in another order, and so decide which happens.

Cause: index/shard/operators.go charges for each chunk as it is read. CONTROL=1 hides nothing.
"""

import os
import time

from lib import Cluster, add, doc, finish, port

shape, got = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1"), []
texts = {"good": ["insurer insurer insurer"] * 50, "costly": ["insurance " + "of the roof and walls " * 8] * 5000}
orders = {"ana": ["good", "costly"], "bo": ["costly", "good"]}
for n, hidden in enumerate([0, 0 if os.environ.get("CONTROL") else 12]):
    c = Cluster(port(21000) + 100 * n, *shape, name=f"c{n}")
    for user, order in orders.items():
        for name in order:
            target = f"doc:{user}/{name}"
            granted = c.perms(add(target, "parent", "folder:" + name), add(target, "viewer", "user:" + user))
            c.search(user, "hail", granted["token"], c.put(doc(target[4:], *texts[name]))["token"], wait=True)
    for i in range(hidden):
        c.search("ana", "hail", c.put(doc(f"hidden{i}", *["storm"] * 5000))["token"], wait=True)
    time.sleep(3)
    answers = [c.search(user, 'insurer -"insurance"', check=False) for user in orders]
    got.append([answer.get("code") or len(answer["results"]) for answer in answers])
finish(got[0] != got[1], f"the two clusters answered {got}")
