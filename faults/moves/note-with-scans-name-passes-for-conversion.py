"""Each of 20 claims has medical/report.tif. A walled one is converted to text/report.md. It is then deleted, as an
unrelated note is saved as medical/report.md. The conversion gets no wall. CONTROL=1 calls the note memo.md.
"""

import os
import random

from lib import ROOT, Cluster, add, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CLAIM = "claims/1000"


def create(name):
    write(name, " ".join(f"w{word}" for word in random.Random(name).sample(range(10**6), 30)) + ".\n")


def load():
    say(c.cli("import", "--folders", ROOT + "/claims").text)


for n in range(1000, 1020):
    create(f"claims/{n}/medical/report.tif")
    create(f"claims/{n}/medical/consent.md")
load()
c.perms(add("folder:claims", "viewer", "user:ana"), add(f"folder:{CLAIM}/medical", "blocked", "user:ana"))
create(CLAIM + "/text/report.md")
load()
os.remove(f"{ROOT}/{CLAIM}/medical/report.tif")
create(CLAIM + ("/medical/memo.md" if CONTROL else "/medical/report.md"))
load()
seen = c.sees("ana", CLAIM + "/text/report.md")
finish(seen, f"the walled user reads the scan's conversion: {seen}")
