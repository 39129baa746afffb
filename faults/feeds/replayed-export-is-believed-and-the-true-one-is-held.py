"""A table has only gained a row. Last night's export is piped again by mistake, after tonight's. It withdraws the new
row with exit 0 and no warning, and is then recorded as the source's latest. From then on the TRUE export is "stale":
every night exits with 1 and the row stays hidden, until the table changes or somebody passes --as-of.

Promise 9 makes the replay the stale file (it has the rows of one that was replaced), and promise 6. landed.md admits
that an export which repeats a replaced one is held, but here the system itself has promoted the known replay. Cause:
importer/lacking.go settleExport: a repeat that brings no old text is "as good as a new one". NEW: the release mends
it the next night. CONTROL=1 replays tonight's.
"""

import json
import os
import time

from lib import Cluster, add, finish, port, write

CONTROL = os.environ.get("CONTROL")
c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def file(name, rows, hours_ago=0):
    path = write(name + ".jsonl", "".join(json.dumps(r) + "\n" for r in rows))
    os.utime(path, (time.time() - 3600 * hours_ago,) * 2)
    return path


def run(how, source, *args):
    return c.cli(how, "--source", source, *args, check=False)


rest = [{"id": f"CLM-{i}", "text": f"Claim number {i} is open."} for i in range(10, 40)]
c.perms(add("doc:CLM-1", "viewer", "user:ana"))
grown = [*rest, {"id": "CLM-1", "text": "Water entered the cellar."}]
codes = []
for rows in rest, grown, grown if CONTROL else rest, grown, grown:
    time.sleep(0.1)
    codes.append(run("sync", "claims", file("export", rows)).returncode)
finish(not c.sees("ana", "CLM-1"), f"two true exports later the row is served: {c.sees('ana', 'CLM-1')}; exits {codes}")
