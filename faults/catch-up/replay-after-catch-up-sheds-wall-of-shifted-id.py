"""After the backup a feed moves a to b and gives a to a newcomer, and b is walled. After a late catch-up, a's line from
before the move is replayed, and the walled user reads it. The old cluster skips that line as outdated.

Promise: I1, O9. CONTROL=1 has no newcomer. HOW=exact catches up before the release.
"""

import json
import os

from lib import ROOT, Cluster, Json, Result, add, doc, finish, port, write

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
MENU, CLAIM = (
    "The canteen serves soup on Mondays and fish on Fridays.",
    "The reserve for the Quill claim is nine hundred pounds.",
)
FIRST, SECOND = "2026-01-01T02:00:00Z", "2026-01-02T02:00:00Z"


def load(cluster: Cluster, *lines: Json) -> Result:
    return cluster.cli("import", write("feed.jsonl", "".join(json.dumps(line) + "\n" for line in lines)), check=False)


old = Cluster(port(7400), *SMALL, name="old")
old.perms(add("folder:f", "viewer", "user:ben"), *(add("doc:" + name, "parent", "folder:f") for name in "abc"))
line = doc("a", CLAIM)
load(old, line)
old.cli("backup", ROOT + "/backup")
load(
    old,
    doc("b", CLAIM, moved_from=["a"], moved_at=FIRST),
    *([] if os.environ.get("CONTROL") else [doc("a", MENU, moved_at=FIRST)]),
)
old.perms(add("doc:b", "blocked", "user:ben"))
replay = [doc("c", "A line that is new in this file."), line]
old.stop(*old.nodes)
new = Cluster(port(7400) + 50, *SMALL, name="new")
new.cli("restore", ROOT + "/backup")
steps = [("release", "--accept-gap"), ("catch-up", old.dir + "/data", "--allow-unrecovered")]
for step in reversed(steps) if os.environ.get("HOW") == "exact" else steps:
    new.cli(*step)
assert CLAIM not in str(new.get("ben", "a"))
said = load(new, *replay)
leaks = CLAIM in str(new.get("ben", "a"))
finish(leaks, f"the walled user reads it: {leaks}; the import exits with {said.returncode}: {said.text!r}")
