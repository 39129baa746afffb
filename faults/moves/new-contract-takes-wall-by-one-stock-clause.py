"""A walled contract is deleted as an unrelated one arrives. They share only their clause on governing law, which no
other file has. The new one takes the wall. CONTROL=1 gives it another state's law.
"""

import os
import random

from lib import ROOT, Cluster, add, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
LAW = "This Agreement shall be governed by and interpreted under the laws of {}.\n"


def create(name, state):
    words = [f"w{word}x" for word in random.Random(name).sample(range(10**6), 360)]
    write(name, "".join(f"The {' '.join(words[i : i + 12])}.\n\n" for i in range(0, 360, 12)) + LAW.format(state))


def load():
    say(c.cli("import", "--folders", ROOT + "/deals").text)


create("deals/lease.md", "Ohio")
create("deals/branding.md", "Pennsylvania")
load()
c.perms(add("folder:deals", "viewer", "user:ana"), add("doc:deals/branding.md", "blocked", "user:ana"))
os.rename(ROOT + "/deals/branding.md", ROOT + "/trash")
create("deals/supply.md", "Delaware" if CONTROL else "Pennsylvania")
load()
seen = c.sees("ana", "deals/supply.md")
finish(not seen, f"ana reads the new contract: {seen}")
