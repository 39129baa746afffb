"""recovery.md says that a drill beside a live cluster is released with --no-fence. That command is refused, and
advises: 'Pass --accept-gap only once the old cluster is off ... If it still runs, picket archive hand-over there
leaves no gap.' Both stop production, and neither is needed: the drill only wants --accept-gap as well.

Promise (recovery.md): with --no-fence, a drill doesn't stop the live cluster; an error's advice should be safe to
follow. Cause: internal/backup/promotion.go, explainGap, gives the advice for a real recovery whatever the flags.
CONTROL=1 passes --accept-gap too.
"""

import os

from lib import ROOT, Cluster, doc, finish, port, say

CONTROL = os.environ.get("CONTROL")
SMALL = ("--store-replicas", "1", "--replicas", "1", "--shards", "1", "--gateways", "1")
c = Cluster(port(7400), *SMALL)
c.put(doc("a", "The cellar was flooded."))
archive = (f"file://{ROOT}/archive", "--key-file", ROOT + "/archive.key")
c.cli("archive", "start", *archive)
drill = Cluster(port(7400) + 100, *SMALL, name="drill")
drill.cli("restore", *archive)
r = drill.cli("release", "--no-fence", *["--accept-gap"] * bool(CONTROL), check=False)
say(r.text)
wrong = "drill" not in r.text.replace(ROOT + "/drill", "") and (
    "hand-over" in r.text or "only once the old cluster is off" in r.text
)
finish(
    wrong, "the drill's release " + ("advises stopping the live cluster" if wrong else "leaves the live cluster alone")
)
