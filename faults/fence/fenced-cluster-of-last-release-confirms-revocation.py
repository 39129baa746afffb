"""A site of 0.3.0 is lost, and is fenced. Its nodes come back with the new release, the gateway while the version
store is down. The gateway takes the cluster for one with no archive, and confirms a revocation that is lost.

Promises 1 and 10; backup.md: a cluster that is started later "answers nothing until it has read the archive".

Cause: internal/backup/agent.go, askOtherStore goes by keys.ArchiveClearedKey, which 0.3.0 never wrote. PREVIOUS
names a binary of 0.3.0. CONTROL=1 has the old site run the new release from the start.
"""

import os
import shutil
import time

import lib
from lib import PICKET, ROOT, Cluster, add, doc, finish, port, remove, say

NEW, OLD = PICKET, os.environ["PREVIOUS"]
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
os.mkdir(ROOT + "/archive")
archive = ("file://" + ROOT + "/archive", "--key-file", ROOT + "/key")
lib.PICKET = NEW if os.environ.get("CONTROL") else OLD
old = Cluster(port(7400), *SMALL, name="old")
old.put(doc("d", "the secret"))
old.perms(add("doc:d", "viewer", "user:ana"))
old.cli("archive", "start", *archive)
old.stop(*old.nodes)
lib.PICKET = NEW
new = Cluster(port(7400) + 100, *SMALL, name="new")
new.cli("restore", *archive)
say(new.cli("release", "--accept-gap").text)
old.start("permissions-0", "versions-0", *old.names("index"))
time.sleep(5)
old.kill("versions-0")
old.start("gateway-0")
time.sleep(10)
got = old.perms(remove("doc:d", "viewer", "user:ana"), check=False)
finish("token" in got, f"the fenced cluster answers a revocation with: {got.get('message', 'a token')}")
