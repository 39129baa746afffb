"""Promise 9. Under 0.1.1 (OLD) Tuesday's export removes Ana from a group. 0.1.2 (PREVIOUS) syncs Tuesday's again.
After the next upgrade a fresh copy of Monday's exits with 0, and she reads again. CONTROL=1 has no sync under 0.1.2.
"""

import os

import lib
from lib import PICKET, Cluster, add, doc, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
NEW, lib.PICKET = PICKET, os.environ["OLD"]
c = Cluster(port(23000), *SMALL)


def upgrade(binary):
    c.stop(*c.nodes)
    lib.PICKET = binary
    c.start(*c.nodes)
    c.healthy()


def sync(*users):
    rows = "object,relation,subject\n" + "".join(f"group:claims,member,user:{u}\n" for u in users)
    return c.cli("sync", "--source", "hr", write("hr.csv", rows), check=False)


c.put(doc("claim", "The claim file."))
c.perms(add("doc:claim", "viewer", "group:claims"))
sync("ana", "ben", "cy")
sync("ben", "cy")
upgrade(os.environ["PREVIOUS"])
assert CONTROL or sync("ben", "cy").returncode == 0
upgrade(NEW)
assert not c.sees("ana", "claim")
r = sync("ana", "ben", "cy")
say(r.text)
finish(c.sees("ana", "claim"), f"the copy exits {r.returncode}, and ana reads the claim: {c.sees('ana', 'claim')}")
