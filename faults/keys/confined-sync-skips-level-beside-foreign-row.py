"""Beside a row about another's folder, a confined key's sync applies no new level, end or limit, so ben still reads.

Promise: I2. Cause: closeOwn (ingest/importer/confined.go) picks only walls and removals of viewers.
HOW=until or HOW=inherit picks the restriction. CONTROL=1 has an unreadable row in place of the foreign one.
"""

import os
import subprocess

from lib import PICKET, ROOT, Cluster, doc, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CONTROL, HOW = os.environ.get("CONTROL"), os.environ.get("HOW")
key = c.cli("key", "create", "--scope", "documents,permissions", "--folder", "marine", "marine").stdout.strip()
HEAD = ["object,relation,subject,until", "doc:marine/hull,parent,folder:marine,", "folder:marine,viewer,user:ana,"]


def sync(*rows):
    args = [write("p.csv", "\n".join([*HEAD, *rows, ""])), "--url", c.nodes["gateway-0"]["url"], "--source", "marine"]
    env = {**os.environ, "PICKET_KEY": key, "XDG_CACHE_HOME": ROOT + "/cache"}
    return subprocess.run([PICKET, "sync", *args], env=env).returncode


BEN = "folder:marine,viewer,user:ben,"
assert sync(BEN) == 0
c.put(doc("marine/hull", "The hull is covered."))
rows = {
    None: [BEN, "doc:marine/hull,level,2,"],
    "until": [BEN + "2020-01-01T00:00:00Z"],
    "inherit": [BEN, "doc:marine/hull,inherit,false,"],
}
code = sync(*rows[HOW], "folder:marine,veiwer,user:cy," if CONTROL else "folder:marnie,viewer,user:cy,")
finish(c.sees("ben", "marine/hull"), f"exit {code}; ben still reads")
