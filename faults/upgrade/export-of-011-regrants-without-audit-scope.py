"""Promise 9. Under 0.1.1 (OLD) Tuesday's export removes Ana from a group. After the upgrade the same key, which lacks
the scope `audit`, syncs a fresh copy of Monday's. That only warns, and she reads again.
CONTROL=1 gives the key `audit`.
"""

import os
import subprocess

import lib
from lib import PICKET, Cluster, add, doc, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def upgrade():
    c.stop(*c.nodes)
    lib.PICKET = NEW
    c.start(*c.nodes)
    c.healthy()


def sync(*users):
    rows = "object,relation,subject\n" + "".join(f"group:claims,member,user:{u}\n" for u in users)
    env = {**os.environ, "PICKET_KEY": key}
    command = [lib.PICKET, "sync", "--url", c.nodes["gateway-0"]["url"], "--source", "hr", write("hr.csv", rows)]
    r = subprocess.run(command, env=env, capture_output=True, text=True)
    say("sync exits", r.returncode, "|", r.stdout, r.stderr)
    return r.returncode


NEW, lib.PICKET = PICKET, os.environ["OLD"]
c = Cluster(port(23000), *SMALL)
scopes = ["--scope", "permissions"] + (["--scope", "audit"] if CONTROL else [])
key = max(c.cli("key", "create", "hr", *scopes).stdout.split(), key=len)
c.put(doc("claim", "The claim file."))
c.perms(add("doc:claim", "viewer", "group:claims"))
assert sync("ana", "ben", "cy") == 0
assert sync("ben", "cy") == 0
upgrade()
assert sync("ben", "cy") == 0
assert not c.sees("ana", "claim")
status = sync("ana", "ben", "cy")
finish(c.sees("ana", "claim"), f"the copy exits {status}, and ana reads the claim: {c.sees('ana', 'claim')}")
