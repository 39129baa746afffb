"""Sixteen folders each have a team, and four also a temp whose grant has an end. A reorganization moves those folders
in and out of one another, one at a time, with a key that lacks the scope lift, and now and then adds a viewer. There
is no document. The moves take ever longer: after about 150, a single one keeps the permission store busy for
seconds, and everybody's revocations wait behind it. It keeps growing: after about 200 moves, revocations are refused
as unavailable.

Promise: reference/overload.md (nothing holds up a revocation); the brief's 500 permission changes a second in a
reorganization. Cause: freezer.inherit (internal/store/permissions/departures_freeze.go) gives a moved folder a copy
of each departure above it, with other viewers. Copies that came by different routes are no subsets of each other, so
frozenStore.give (departures_records.go) keeps them all, and their number grows with the routes, not the moves. give
also scans all of an object's departures for each copy. CONTROL=1 makes the same moves, but the temps' grants have no
end.
"""

import os
import random
import threading
import time

from lib import Cluster, add, finish, port, rel, remove, within_limits

CONTROL, r = os.environ.get("CONTROL"), random.Random(1)
c = Cluster(port(9300), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
folders = [f"folder:f{i}" for i in range(16)]
parent = dict.fromkeys(folders, "folder:root")
end = {} if CONTROL else {"until": "2090-01-01T00:00:00Z"}
c.perms(
    add("folder:root", "viewer", "user:boss"),
    *[add(f, "viewer", f"group:team{i}") for i, f in enumerate(folders)],
    *[add(f, "parent", "folder:root") for f in folders],
    *[{"add": {**rel(f, "viewer", f"user:temp{i}"), **end}} for i, f in enumerate(folders[:4])],
    *[add("doc:other", "viewer", f"user:leaver{i}") for i in range(3000)],
)
key = c.cli("key", "create", "--scope", "permissions", "dms").stdout.strip()
longest = 0


def revoke():  # another caller, and nothing to do with those folders
    global longest
    for i in range(3000):
        began = time.time()
        c.perms(remove("doc:other", "viewer", f"user:leaver{i}"), check=False)
        longest = max(longest, time.time() - began)
        time.sleep(0.1)


threading.Thread(target=revoke, daemon=True).start()


def lies_in(a, b):
    return a == b or a in parent and lies_in(parent[a], b)


moves, began = 0, time.time()
while moves < 250 and longest < 3 and time.time() - began < 200:
    folder, to = r.choice(folders), r.choice(folders + ["folder:root"] * 4)
    if lies_in(to, folder) or to == parent[folder]:
        continue
    if r.random() < 0.3:
        c.perms(add(r.choice(folders), "viewer", f"user:new{moves}"), key=key, check=False)
    reply = c.perms(remove(folder, "parent", parent[folder]), add(folder, "parent", to), key=key, check=False)
    if reply.get("code") != "unavailable":
        within_limits(reply)
    parent[folder], moves = to, moves + 1
finish(longest >= 3, f"after {moves} moves of 16 empty folders, an unrelated revocation has waited {longest:.1f} s")
