"""An archive is kept for a year. After the manual's recovery steps, word for word, the same archive is kept for seven
days, so the new cluster's gateways are set to delete every older snapshot, with no question or warning.

Promise (cli.md): --keep is seven days only "at first"; backup.md: only what no restore within --keep needs is deleted.

Cause: internal/backup/archive_commands.go, StartArchive takes the earlier periods only from the cluster's own record,
which no restore brings and `archive stop` deletes. CONTROL=1 runs the last step in the old cluster.
"""

import os

from lib import ROOT, Cluster, finish, port

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c = Cluster(port(7400), *SMALL, name="old")
os.mkdir(ROOT + "/archive")
archive = ("file://" + ROOT + "/archive", "--key-file", ROOT + "/key")
c.cli("archive", "start", *archive, "--keep", "8760h")
if not os.environ.get("CONTROL"):
    c.kill(*c.nodes)
    c = Cluster(port(7400) + 100, *SMALL, name="new")
    c.cli("restore", *archive)
    c.cli("release", "--accept-gap")
r = c.cli("archive", "start", *archive, check=False)
finish(r.returncode == 0 and "8760h" not in r.text, r.text.splitlines()[-1])
