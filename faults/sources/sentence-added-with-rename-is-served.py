"""A retracted file is renamed and gains a sentence in one import. That later moves to another file, which serves it.

Promise 9. Cause: a load marks only the edits of an id that was retracted before. CONTROL=1 has it from the start.
"""

import json
import os

from lib import ROOT, Cluster, add, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CONTROL = os.environ.get("CONTROL")
SECRET = "Quill started the fire in the warehouse himself, as the police have found."
OWN, OTHER, AT = "Water entered the cellar of the bakery.", "The roof was inspected in May.", "2026-01-08T02:00:00Z"


def load():
    c.cli("import", "--folders", ROOT + "/claims", check=False)


write("claims/a.md", OWN + "\n\n" + (SECRET if CONTROL else ""))
write("claims/b.md", OTHER)
load()
c.perms(add("folder:claims", "viewer", "user:ana"))
c.retract("claims/a.md")
os.remove(ROOT + "/claims/a.md")
write("claims/c.md", OWN + "\n\n" + SECRET)
load()
write("claims/c.md", OWN + " It has dried.")
write("claims/b.md", OTHER + "\n\n" + SECRET)
load()
finish(SECRET in json.dumps(c.get("ana", "claims/b.md")), "text of the retracted file is served")
