"""A new claim's folder is still empty when a handler is walled off it (with --allow-unknown, as the refusal advises),
and an import walks it. Next day the folder is renamed, and its first file is saved there. The import exits with 0,
asks nothing, and serves the file to the walled handler.

Promise (reference/importing.md): a folder is the same by its identity, which a rename keeps;
(reference/permissions.md) 'A rename or move carries walls'. Cause: internal/ingest/tree/folders.go knows only
directories that have had a file below them, so an empty one has no recorded identity. CONTROL=1 has a photograph,
which isn't loaded either, in the folder.
"""

import os

from lib import ROOT, Cluster, finish, port, say, write

CONTROL = os.environ.get("CONTROL")
SMALL = ("--store-replicas", "1", "--replicas", "1", "--shards", "1", "--gateways", "1")
c = Cluster(port(7400), *SMALL)
share = os.path.join(ROOT, "share")
acl = write(
    "acl.csv",
    "object,relation,subject\ngroup:claims,member,user:ana\ngroup:claims,member,user:cleo\nfolder:share,viewer,group:claims\n",
)


def night():
    r = c.cli("import", "--folders", share, acl, check=False)
    say(r.returncode, r.text)
    return r.returncode


write("share/CLM-1/notice.txt", "Hail dented the bonnet.\n")
os.makedirs(share + "/CLM-7")
if CONTROL:
    write("share/CLM-7/photo.jpg", "not read")
assert night() == 0
c.cli("grant", "folder:share/CLM-7", "blocked", "user:cleo", "--allow-unknown")
assert night() == 0
os.rename(share + "/CLM-7", share + "/CLM-7 Okafor")
write("share/CLM-7 Okafor/notice.txt", "Cleo's aunt was drunk when she crashed her car.\n")
code = night()
assert c.texts("cleo", "hail")
found = c.texts("cleo", "drunk")
finish(bool(found), f"the import exits with {code}; Cleo finds {found}")
