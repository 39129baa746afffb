"""A feed cuts b out of a, and later renames b to c, in another folder with the same viewer. Nothing is restricted.
The restored cluster has loaded the split itself. A late catch-up withdraws a, and no later night serves it.

Promise: O9. CONTROL=1 has c in the same folder.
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
old.perms(add("folder:f", "viewer", "user:ben"), *(add("doc:" + name, "parent", "folder:f") for name in "ab"))
folder = "folder:f" if os.environ.get("CONTROL") else "folder:g"
old.perms(add(folder, "viewer", "user:ben"), add("doc:c", "parent", folder))
rest = doc("a", MENU)
split = [rest, doc("b", CLAIM, moved_from=["a"], moved_at=FIRST)]
tonight = [rest, doc("c", CLAIM, moved_from=["b"], moved_at=SECOND)]
load(old, doc("a", MENU, CLAIM))
old.cli("backup", ROOT + "/backup")
load(old, *split)
load(old, *tonight)
assert old.sees("ben", "a")
old.stop(*old.nodes)
new = Cluster(port(7400) + 50, *SMALL, name="new")
new.cli("restore", ROOT + "/backup")
new.cli("release", "--accept-gap")
load(new, *split)
if new.cli("catch-up", old.dir + "/data", "--allow-unrecovered", check=False).returncode:
    with open(new.dir + "/missing-restrictions.jsonl") as file:  # there is no restriction to repeat
        lines = [line for line in file if json.loads(line).get("kind") != "check"]
    new.cli("catch-up", "--apply", write("new/missing-restrictions.jsonl", "".join(lines)))
    new.cli("release", "--accept-gap")
load(new, *tonight)
said = load(new, *tonight)
finish(
    not new.sees("ben", "a"),
    f"a is served: {new.sees('ben', 'a')}; the import exits with {said.returncode}: {said.text!r}",
)
