"""Promise 9. Under 0.1.1 (OLD) a source syncs two files, and on Tuesday one of them removes Ana from a group. After
the upgrade a fresh copy of Monday's is synced beside a newer second file. She reads again. CONTROL=1 upgrades first.
"""

import os

import lib
from lib import PICKET, Cluster, add, doc, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def upgrade():
    c.stop(*c.nodes)
    lib.PICKET = NEW
    c.start(*c.nodes)
    c.healthy()


NEW, lib.PICKET = PICKET, os.environ["OLD"]
c = Cluster(port(23000), *SMALL)


def sync(**groups):
    files = [
        write(g + ".csv", "object,relation,subject\n" + "".join(f"group:{g},member,user:{u}\n" for u in users.split()))
        for g, users in groups.items()
    ]
    return c.cli("sync", "--source", "hr", *files, check=False)


c.put(doc("claim", "The claim file."))
c.perms(add("doc:claim", "viewer", "group:claims"))
if CONTROL:
    upgrade()
sync(claims="ana ben cy", legal="di ed")
sync(claims="ben cy", legal="di ed")
if not CONTROL:
    upgrade()
assert not c.sees("ana", "claim")
r = sync(claims="ana ben cy", legal="di ed flo")
say(r.text)
finish(c.sees("ana", "claim"), f"the copy exits {r.returncode}, and ana reads the claim: {c.sees('ana', 'claim')}")
