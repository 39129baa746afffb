"""While one file waits because seventeen with an expiry have vanished from its folder, each later import's new files
there wait too. A file that arrives with the answer keeps that going, so a busy folder never gets out of it.

Cause: PutOffCuts (ingest/tree/missing.go) leaves the cuts undated, so vanishesNow holds for every later file, and not
only for the one that waited. CONTROL=1 imports once between the answer and the next file.
"""

import os

from lib import ROOT, Cluster, add, finish, port, say, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
notes = [f"claims/note{i}.md" for i in range(17)]
DAYS = {"monday": "The canteen has soup.", "tuesday": "A surveyor will visit.", "friday": "The lift is mended."}


def load():
    say(c.cli("import", "--folders", "--max-removals", "20", ROOT + "/claims", check=False).text)


write("claims/other.md", "The roof was inspected in May.")
paths = [write(note, f"Witness {i} saw Quill start the fire in the warehouse.") for i, note in enumerate(notes)]
load()
c.perms(add("folder:claims", "viewer", "user:ana"))
c.cli("expire", "--at", "2035-01-01T00:00:00Z", *notes)
for path in paths:
    os.remove(path)
for day, text in DAYS.items():
    write(f"claims/{day}.md", text)
    load()
    is_served = c.sees("ana", f"claims/{day}.md")
    c.cli("review", "--release", f"doc:claims/{day}.md", check=False)
    if os.environ.get("CONTROL"):
        load()
finish(not is_served, "a file that came two imports later, when every question had its answer, waits")
