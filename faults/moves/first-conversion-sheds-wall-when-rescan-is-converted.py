"""Each of 20 claims has medical/report.tif. A walled one is converted to text/report.md. A new scan overwrites it, and
is later converted in place. The first conversion never gets the wall. CONTROL=1 only deletes the new scan.
"""

import os
import random

from lib import ROOT, Cluster, add, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CLAIM = "claims/1000"


def create(name, seed=""):
    write(name, " ".join(f"w{word}" for word in random.Random(name + seed).sample(range(10**6), 30)) + ".\n")


def load():
    say(c.cli("import", "--folders", ROOT + "/claims").text)


for n in range(1000, 1020):
    create(f"claims/{n}/medical/report.tif")
    create(f"claims/{n}/medical/consent.md")
load()
c.perms(add("folder:claims", "viewer", "user:ana"), add(f"folder:{CLAIM}/medical", "blocked", "user:ana"))
create(CLAIM + "/text/report.md")
load()
create(CLAIM + "/medical/report.tif", "again")
load()
os.remove(f"{ROOT}/{CLAIM}/medical/report.tif")
if not CONTROL:
    create(CLAIM + "/medical/report.md")
load()
seen = c.sees("ana", CLAIM + "/text/report.md")
finish(seen, f"the walled user reads the first scan's conversion: {seen}")
