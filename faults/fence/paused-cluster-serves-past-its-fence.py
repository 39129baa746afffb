"""A site freezes, as suspended machines or a stalled disk array do. Its successor is released, and takes a revocation.
The old site wakes while its archive is away, and serves the revoked document for as long as that lasts.

Promises 1 and 10; backup.md: a cluster that "has had no majority of its permission store for 4 s" answers nothing.

Cause: internal/backup/lookout.go, noteStore takes an unchanged term for proof that only this gateway was away.

CONTROL=1 kills and starts the nodes, in place of pausing them.
"""

import os
import time

from lib import ROOT, Cluster, add, doc, finish, port, remove, say

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
os.mkdir(ROOT + "/archive")
archive = ("file://" + ROOT + "/archive", "--key-file", ROOT + "/key")
CONTROL = os.environ.get("CONTROL")
old = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--gateways", "1", name="old")
new = Cluster(port(7400) + 100, *SMALL, name="new")
old.put(doc("d", "the secret"))
old.perms(add("doc:d", "viewer", "user:ana"))
old.cli("archive", "start", *archive)
time.sleep(1)
(old.kill if CONTROL else old.pause)(*old.nodes)
new.cli("restore", *archive)
say(new.cli("release", "--accept-gap").text)
new.perms(remove("doc:d", "viewer", "user:ana"))
assert not new.sees("ana", "d")
time.sleep(5)
os.rename(ROOT + "/archive", ROOT + "/unmounted")
(old.start if CONTROL else old.resume)(*old.nodes)
time.sleep(10)
got = old.get("ana", "d")
finish("document" in got, f"10 s after its return the fenced cluster answers ana with {got.get('document') or got}")
