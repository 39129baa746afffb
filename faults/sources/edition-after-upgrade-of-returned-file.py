"""A retracted file was away and returned under 0.3.0. The first import after the upgrade serves its new edition.

Promise 9. Cause: 0.3.0 recorded no return, so the file seems to have vanished long ago.
CONTROL=1 has an import in between. PREVIOUS is 0.3.0.
"""

import os

import lib
from lib import PICKET, ROOT, Cluster, add, finish, port, write

NEW, lib.PICKET = PICKET, os.environ["PREVIOUS"]
c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
SECRET = "Quill started the fire in the warehouse himself, as the police have found."


def load() -> None:
    c.cli("import", "--folders", ROOT + "/claims", check=False)


write("claims/other.md", "The roof was inspected in May.")
path = write("claims/first.md", SECRET)
load()
c.perms(add("folder:claims", "viewer", "user:ana"))
c.retract("claims/first.md")
os.remove(path)
load()
write("claims/first.md", SECRET)
load()
c.stop(*c.nodes)
lib.PICKET = NEW
c.start(*c.nodes)
c.healthy()
c.cli("upgrade", "finalize")
if os.environ.get("CONTROL"):
    load()
os.remove(path)
write("claims/second.md", "It was arson by the owner, according to the final report.")
load()
finish(c.sees("ana", "claims/second.md"), "the file that replaced a retracted one is served, and not listed")
