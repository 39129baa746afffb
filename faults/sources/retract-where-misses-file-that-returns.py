"""picket retract --where passes over a matching file that is absent for one import, and it is served on its return.

Promise 9. Cause: a withdrawn file's metadata is erased, so no condition matches it. CONTROL=1 leaves the file
there.
"""

import os

from lib import ROOT, Cluster, add, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CONTROL = os.environ.get("CONTROL")
SECRET = "Quill started the fire in the warehouse himself, as the police have found."
OWN, OTHER, AT = "Water entered the cellar of the bakery.", "The roof was inspected in May.", "2026-01-08T02:00:00Z"


def load():
    c.cli("import", "--folders", ROOT + "/claims", check=False)


for name, text in ("a", OWN), ("b", OTHER), ("c", SECRET):
    path = write(f"claims/{name}.md", text)
load()
c.perms(add("folder:claims", "viewer", "user:ana"))
if not CONTROL:
    os.rename(path, ROOT + "/c.md")
load()
refused = c.cli("retract", "--folder", "claims", "--where", "status!=open", check=False).returncode
if not CONTROL:
    os.rename(ROOT + "/c.md", path)
load()
finish(not refused and c.sees("ana", "claims/c.md"), "a file that matches is served after the retraction")
