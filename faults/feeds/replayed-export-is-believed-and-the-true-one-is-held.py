"""A table has only gained a row. Last night's export, without `source_version`, is piped again by mistake, after tonight's.
It withdraws the new row. The true export then repeats an earlier one, so the row is held back and listed, and each
night exits with 1, until the table changes or somebody passes `--as-of now`. Release 0.4.0 served it the next night.

Promise 6. The same four exports are also an addition, a deletion and a replay, which must not bring the row back: see
journal/one-gate-for-feeds.md. CONTROL=1 replays tonight's.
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
