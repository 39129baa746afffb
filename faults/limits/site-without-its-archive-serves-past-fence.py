"""A cluster stops its archive while it can't reach it, and never reaches it again. Another is released from that
archive, and the first serves on.

Promise Y6. Cause: nothing in the archive tells this site from a dead one. CONTROL=1 lets it reach the archive again.
"""

import os
import time

from lib import ROOT, Cluster, add, doc, finish, port

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
old, new = Cluster(port(7400), *SMALL, name="old"), Cluster(port(7400) + 100, *SMALL, name="new")
key = ("--key-file", ROOT + "/key")
os.mkdir(ROOT + "/archive")
old.put(doc("d", "the secret"))
old.perms(add("doc:d", "viewer", "user:ana"))
old.cli("archive", "start", "file://" + ROOT + "/archive", *key)
os.rename(ROOT + "/archive", ROOT + "/elsewhere")
old.cli("archive", "stop")
new.cli("restore", "file://" + ROOT + "/elsewhere", *key)
new.cli("release", "--accept-gap")
if os.environ.get("CONTROL"):
    os.rename(ROOT + "/elsewhere", ROOT + "/archive")
time.sleep(8)
serves = "document" in old.get("ana", "d")
finish(serves, f"the old cluster serves: {serves}")
