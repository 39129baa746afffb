"""Promise 9 (a file that "has the rows of one that was replaced within 30 days" is stale). Under 0.1.1 (OLD), Tuesday's
export removes Ana from a group. After the upgrade a fresh-dated copy of Monday's is synced: it exits with 0, and she
reads again. CONTROL=1 upgrades before both.
"""

import os

import lib
from lib import Cluster, add, doc, finish, port, write

new, lib.PICKET = lib.PICKET, os.environ["OLD"]
c = Cluster(port(32450), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
control = os.environ.get("CONTROL")


def upgrade():
    c.stop(*c.nodes)
    lib.PICKET = new
    c.start(*c.nodes)
    c.healthy()


def load(*users):
    return c.cli(
        "sync",
        "--source",
        "hr",
        write("hr.csv", "object,relation,subject\n" + "".join(f"group:claims,member,user:{u}\n" for u in users)),
        check=False,
    )


c.put(doc("claim", "the claim file"))
c.perms(add("doc:claim", "viewer", "group:claims"))
if control:
    upgrade()
load("ana", "ben", "cy")
load("ben", "cy")
assert not c.sees("ana", "claim")
if not control:
    upgrade()
r = load("ana", "ben", "cy")
finish(c.sees("ana", "claim"), f"the copy exits {r.returncode}, and ana finds {c.texts('ana', 'claim')}")
