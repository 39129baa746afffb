"""A cluster of 0.3.0 with one gateway is upgraded node by node while its archive is unreachable. The gateway then
refuses every read and write.

Promise (backup.md): a running cluster that can't reach its archive serves on, "through restarts of its gateways".

Cause: in internal/backup/lookout.go, only another gateway can vouch for a cluster of 0.3.0. PREVIOUS names a binary of
that release. CONTROL=1 leaves the archive mounted.
"""

import os

import lib
from lib import PICKET, ROOT, Cluster, add, doc, finish, port

NEW, lib.PICKET = PICKET, os.environ["PREVIOUS"]
os.mkdir(ROOT + "/archive")
archive = ("file://" + ROOT + "/archive", "--key-file", ROOT + "/key")
c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--gateways", "1")
c.put(doc("d", "text"))
c.perms(add("doc:d", "viewer", "user:ana"))
c.cli("archive", "start", *archive)
if not os.environ.get("CONTROL"):
    os.rename(ROOT + "/archive", ROOT + "/unmounted")
lib.PICKET = NEW
for n in (*c.names("permissions"), *c.names("versions"), *c.names("index")):
    c.stop(n)
    c.start(n)
    c.healthy()
c.stop("gateway-0")
c.start("gateway-0")
c.cli("status", "--wait", "15s", check=False)
got = c.get("ana", "d")
finish("document" not in got, f"the upgraded gateway answers {got.get('document') or got['message']}")
