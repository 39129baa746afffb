"""Each of 20 claims has forms/form.md. A walled claim is deleted on the night that an unrelated one comes, which gets
its wall. CONTROL=1 imports between the two.
"""

import os
import random
import shutil

from lib import ROOT, Cluster, add, finish, port, write

c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def claim(n):
    for name in (f"claims/{n}/forms/form.md", f"claims/{n}/notes.md"):
        write(name, " ".join(f"w{word}" for word in random.Random(name).sample(range(10**6), 20)) + ".\n")


def load():
    c.cli("import", "--folders", ROOT + "/claims", check=False)


for n in range(1000, 1020):
    claim(n)
load()
c.perms(add("folder:claims", "viewer", "user:ana"), add("folder:claims/1000", "blocked", "user:ana"))
shutil.rmtree(ROOT + "/claims/1000")
if os.environ.get("CONTROL"):
    load()
claim(2000)
load()
hidden = [name for name in ("forms/form.md", "notes.md") if not c.sees("ana", "claims/2000/" + name)]
finish(bool(hidden), f"hidden in the new claim: {hidden}")
