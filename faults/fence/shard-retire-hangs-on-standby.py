"""`shard retire` on a standby begins to move partitions, and then waits for gateways that are on hold until the
release. It neither finishes nor refuses.

Promise (cli.md): commands exit with 0, or with 1 and a message. CONTROL=1 releases the standby first.
"""

import os
import subprocess

from lib import ROOT, Cluster, doc, finish, port

SMALL = ("--replicas", "1", "--store-replicas", "1", "--gateways", "1")
old = Cluster(port(7400), *SMALL, "--shards", "1", name="old")
new = Cluster(port(7400) + 100, *SMALL, "--shards", "2", name="new")
os.mkdir(ROOT + "/archive")
archive = ("file://" + ROOT + "/archive", "--key-file", ROOT + "/key")
new.cli("settings", "--staging-epoch", "2s")
old.put(*[doc(f"d{i}", "text") for i in range(20)])
old.cli("archive", "start", *archive)
new.cli("restore", *archive, "--standby")
if os.environ.get("CONTROL"):
    new.cli("release", "--accept-gap")
try:
    finish(False, new.cli("shard", "retire", "1", check=False, timeout=30).text)
except subprocess.TimeoutExpired as e:
    finish(True, e.stdout.decode().splitlines()[-1])
