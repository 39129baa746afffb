"""A move to a folder that ben views is based on an earlier token. Meanwhile ben has been shut out: his viewer on the
thing that moves was revoked or ended, or its folder was put where he can't read. The move is taken, and he reads again.

Promise: W11. Cause: only the folders that a move leaves are guarded, and not for a move of their own
(store/permissions/late.go guardMove). CONTROL=1 revokes the viewer of the folder that is left, which is guarded.
"""

import os

from lib import Cluster, add, doc, finish, port, rel, remove

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
BEN = "user:ben"
undone = []
for case in ["folder"] if os.environ.get("CONTROL") else ["revoked", "ended", "refiled"]:
    item, (home, top, private, wide) = "doc:" + case, (f"folder:{name}-{case}" for name in ("a", "b", "c", "d"))
    viewed = {"folder": home, "refiled": top}.get(case, item)
    c.put(doc(case, "The reserve is nine hundred pounds."))
    grants = [add(viewed, "viewer", BEN), add(wide, "viewer", BEN), add(private, "viewer", "user:zoe")]
    basis = c.perms(add(item, "parent", home), add(home, "parent", top), *grants)["token"]
    closings = {
        "ended": {"add": {**rel(item, "viewer", BEN), "until": "2026-01-01T00:00:00Z"}},
        "refiled": add(home, "parent", private),
    }
    c.perms(closings.get(case, remove(viewed, "viewer", BEN)))
    assert not c.sees("ben", case)
    c.call(
        "PermissionService/WritePermissions", {"changes": [add(item, "parent", wide)], "based_on": basis}, check=False
    )
    if c.sees("ben", case):
        undone.append(case)
finish(undone, f"the late move undid: {undone}")
