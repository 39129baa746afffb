"""Each of 20 claims has medical/report.tif, in a walled folder, and an open police/report.md. Three claims get their
police report a night later. Then their scans are deleted, scanned again, or converted in place. The police report
takes the medical folder's wall. CONTROL=1 calls the police reports statement.md.
"""

import os
import random

from lib import ROOT, Cluster, add, finish, port, say, write

c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
NAME = "statement.md" if os.environ.get("CONTROL") else "report.md"
CLAIMS = [f"claims/{n}" for n in range(1000, 1020)]


def create(name):
    write(name, " ".join(f"w{word}" for word in random.Random(name).sample(range(10**6), 20)) + ".\n")


for claim in CLAIMS:
    create(claim + "/medical/report.tif")
    create(claim + "/medical/consent.md")
for claim in CLAIMS[3:]:
    create(f"{claim}/police/{NAME}")
c.cli("import", "--folders", ROOT + "/claims")
c.perms(add("folder:claims", "viewer", "user:ana"))
c.perms(*[add(f"folder:{claim}/medical", "blocked", "user:ana") for claim in CLAIMS])
for claim in CLAIMS[:3]:
    create(f"{claim}/police/{NAME}")
c.cli("import", "--folders", ROOT + "/claims")
assert all(c.sees("ana", f"{claim}/police/{NAME}") for claim in CLAIMS)
os.remove(f"{ROOT}/{CLAIMS[0]}/medical/report.tif")
write(CLAIMS[1] + "/medical/report.tif", "a better scan")
os.remove(f"{ROOT}/{CLAIMS[2]}/medical/report.tif")
create(CLAIMS[2] + "/medical/report.md")
for _ in range(2):
    say(c.cli("import", "--folders", ROOT + "/claims").text)
hidden = [claim for claim in CLAIMS if not c.sees("ana", f"{claim}/police/{NAME}")]
finish(bool(hidden), f"claims whose police report is hidden: {hidden}")
