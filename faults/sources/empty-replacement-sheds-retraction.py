"""A retracted file is replaced by a reworded one, which an import finds empty, as while it is being copied. The next
import serves it, and no question is asked.

Cause: findMissing (ingest/tree/missing.go) links only new files with text, so the cut is dated, and then no import
suspects a file by its folder alone. CONTROL=1 has the file whole at once.
"""

import os

from lib import ROOT, Cluster, add, finish, port, say, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
REWORDED = "It was arson by the owner, according to the final report."


def load():
    say(c.cli("import", "--folders", ROOT + "/claims").text)


write("claims/other.md", "The roof was inspected in May.")
path = write("claims/first.md", "Quill started the fire in the warehouse himself, as the police have found.")
load()
c.perms(add("folder:claims", "viewer", "user:ana"))
c.retract("claims/first.md")
os.remove(path)
write("claims/second.md", REWORDED if os.environ.get("CONTROL") else "")
load()
write("claims/second.md", REWORDED)
load()
say(c.cli("review").text)
finish(c.sees("ana", "claims/second.md"), "the file that replaced a retracted one is served")
