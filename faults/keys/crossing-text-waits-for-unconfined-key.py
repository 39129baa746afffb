"""A sentence moves from a confined key's file to another root's. The key can't load its file, so the old text is
served.

The import names the file, exits with 1, and loads all else (B1, I4). Cause: Plan.Confine in ingest/tree/confined.go
keeps the record by which an unconfined import can carry the walls. CONTROL=1 has a key that isn't confined.
"""

import os
import subprocess

from lib import PICKET, ROOT, Cluster, add, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
confined = () if os.environ.get("CONTROL") else ("--prefix", "marine/")
key = c.cli("key", "create", "--scope", "documents,permissions", *confined, "marine").stdout.strip()


def night():
    c.cli("import", "--folders", ROOT + "/legal")
    command = [PICKET, "import", "--url", c.nodes["gateway-0"]["url"], "--source", "marine", "--folders"]
    subprocess.run([*command, ROOT + "/marine"], env={**os.environ, "PICKET_KEY": key}, capture_output=True)


MASTER, PILOTS = "The master is suspected of scuttling the vessel off Spain.\n\n", "Pilots must have a licence.\n"
write("legal/retainer.md", "The retainer is renewed each spring.\n")
write("marine/port.md", MASTER + PILOTS)
night()
c.perms(add("folder:marine", "viewer", "user:ana"))
write("legal/new.md", MASTER)
write("marine/port.md", PILOTS)
night()
assert c.sees("ana", "marine/port.md")
stale = "scuttling" in str(c.get("ana", "marine/port.md"))
finish(stale, f"superseded text is served: {stale}")
