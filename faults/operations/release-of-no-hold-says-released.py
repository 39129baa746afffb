"""The case "hold --release prints Released where there is no hold" (O1, H2). The operator releases the wrong document,
is told "Released", and the one that was meant stays held. CONTROL=1 names the held one.
"""

import os

from lib import Cluster, doc, finish, port

small = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
control = os.environ.get("CONTROL")
c = Cluster(port(12000), *small)
c.put(doc("claim-17", "We admit liability."), doc("claim-71", "We deny it."))
c.cli("hold", "claim-17", "--reason", "matter 4")
r = c.cli("hold", "claim-17" if control else "claim-71", "--release", "--reason", "matter 4", check=False)
finish(
    r.text.startswith("Released.") and "claim-17" in c.cli("audit", "kept").text, f"exit {r.returncode}: {r.text[:40]}"
)
