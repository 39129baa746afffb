"""B1. Each of 20 claims has notes/status.md. A walled claim is copied and deleted on the day that its note
is rewritten. It has no other file, and the wall stays behind. CONTROL=1 imports between the two.
"""

import os
import random
import shutil

from lib import ROOT, Cluster, add, finish, port, say, write

c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def create(name):
    write(name, " ".join(f"w{word}" for word in random.Random(name).sample(range(10**6), 40)) + ".\n")


def load():
    return c.cli("import", "--folders", ROOT + "/claims").text


for n in range(1000, 1020):
    create(f"claims/{n}/notes/status.md")
    for i in range(int(os.environ.get("PICTURES", 0))):
        create(f"claims/{n}/damage-{n}-{i}.jpg")
load()
c.perms(add("folder:claims", "viewer", "user:ana"), add("folder:claims/1000", "blocked", "user:ana"))
assert not c.sees("ana", "claims/1000/notes/status.md")
shutil.copytree(ROOT + "/claims/1000", ROOT + "/claims/C1000")
shutil.rmtree(ROOT + "/claims/1000")
if os.environ.get("CONTROL"):
    load()
create("claims/C1000/notes/status.md")
say(load())
served = c.sees("ana", "claims/C1000/notes/status.md")
finish(served, f"the walled user reads the renamed claim's note: {served}")
