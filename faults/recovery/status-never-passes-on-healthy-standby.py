"""A standby is up and a second behind. 'picket status --wait' never passes there: it says 'not every node is up and
caught up', and 'it is a standby, or a restore is unfinished'. The manual says to upgrade a standby first, by its
rolling restart, and that loop waits for status after each node: it stops at the first, after 30 minutes.

Promise (operating.md): status 'exits with 0 only if all are up and caught up, and nothing else needs you', and
'upgrade any standby first'. No page gives another check for a standby. Cause: internal/cluster/status/report.go
counts a standby's gateways, which are never ready, as a problem. CONTROL=1 hands over and releases the standby
first.
"""

import os

from lib import ROOT, Cluster, doc, finish, port, say

CONTROL = os.environ.get("CONTROL")
SMALL = ("--store-replicas", "1", "--replicas", "1", "--shards", "1", "--gateways", "1")
c = Cluster(port(7400), *SMALL)
c.put(doc("a", "The cellar was flooded."))
archive = (f"file://{ROOT}/archive", "--key-file", ROOT + "/archive.key")
c.cli("archive", "start", *archive)
standby = Cluster(port(7400) + 100, *SMALL, name="standby")
standby.cli("restore", *archive, "--standby")
if CONTROL:
    c.cli("archive", "hand-over")
    standby.cli("release", "--accept-gap")
r = standby.cli("status", "--wait", "15s", check=False)
say(r.text)
finish(r.returncode == 1, f"status exits with {r.returncode}")
