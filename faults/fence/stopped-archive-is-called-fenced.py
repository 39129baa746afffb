"""A cluster has run archive stop. A release from that archive says that it is fenced, and it serves on.

Promise Y6. Cause: internal/backup/archive_commands.go, StopArchive leaves no word in the archive. CONTROL=1 doesn't
stop it.
"""

import os
import time

from lib import ROOT, Cluster, add, doc, finish, port

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
old, new = Cluster(port(7400), *SMALL, name="old"), Cluster(port(7400) + 100, *SMALL, name="new")
os.mkdir(ROOT + "/archive")
archive = ("file://" + ROOT + "/archive", "--key-file", ROOT + "/key")
old.put(doc("d", "the secret"))
old.perms(add("doc:d", "viewer", "user:ana"))
old.cli("archive", "start", *archive)
if not os.environ.get("CONTROL"):
    old.cli("archive", "stop")
    time.sleep(2)
new.cli("restore", *archive)
said = new.cli("release", "--accept-gap", check=False).text
time.sleep(2)
serves = "document" in old.get("ana", "d")
finish("is fenced" in said and serves, f"release said that it is fenced: {'is fenced' in said}; it serves: {serves}")
