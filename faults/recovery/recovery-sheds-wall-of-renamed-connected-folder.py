"""A person walls ana off a folder of a connected share. The site is lost, and before the recovery the folder is renamed
at the share; nothing in it changes. The archive is restored, and the connectors make their passes on the new
cluster, as the recovery guide says. The renamed folder has no wall there. Only its unchanged files keep a copy, and
ana is served each file that is put in it from then on. (So she is an existing file that was also edited meanwhile,
even in place.) The same pass on the old cluster keeps the wall.

Promises 9 and 12: a restore lifts no wall, and people's restrictions follow a renamed file or folder
(docs/reference/connect.md). The manual excepts only a file that is saved under a new identity. Cause:
internal/ingest/connect/filetree/copy.go. The server's identities are only in the connector's copy.json, which is in
no backup or archive and by default lies in the cluster's directory, so `--dir NEW` begins without them. importCopy
(load.go) then imports by path, and tree/identity.go follows a folder only by the inode of the local copy. With
CONTROL=1 the passes are made on the old cluster.
"""

import os

from domain import Domain
from lib import ROOT, Cluster, finish, port, say

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
old = Cluster(port(23000), *SMALL)
d = Domain(old)


def at_share(statement):
    d.client("Administrator", statement).check_returncode()


at_share(
    "share.mkdir('inquiry'); share.savefile('inquiry/notes.txt', b'The claimant Ana Reyes is under investigation for fraud.')"
)
d.read_share()
assert old.sees("ana", "files/inquiry/notes.txt")
old.cli("grant", "folder:files/inquiry", "blocked", "user:ana")
assert not old.sees("ana", "files/inquiry/notes.txt")
url, key = f"file://{ROOT}/archive", f"{ROOT}/archive.key"
old.cli("archive", "start", url, "--key-file", key)

at_share("share.rename('inquiry', 'inquiry 2027')")
c = old
if not os.environ.get("CONTROL"):
    old.kill(*old.nodes)
    d.cluster = c = Cluster(port(23000) + 100, *SMALL, name="new")
    c.cli("restore", url, "--key-file", key)
    c.cli("release", "--accept-gap")
    c.healthy()
d.read_share()
say(c.cli("review").text, c.cli("lift").text)
at_share(
    "share.savefile('inquiry 2027/witness.txt', b'A colleague saw her forge the invoices, and will be heard on Monday.')"
)
d.read_share()
name = "files/inquiry 2027/witness.txt"
assert c.sees("Administrator", name) or "inquiry" in c.cli("review").text + c.cli("lift").text
finish(
    c.sees("ana", name),
    "ana is served a file of the walled folder: " + str(c.get("ana", name).get("document", {}).get("chunks"))[:150],
)
