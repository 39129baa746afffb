"""A claims system makes the folder of a new claim, and its export walls a handler off it. Nobody has saved a file there
yet. The nightly import walks that very folder, calls its name unknown, exits with 1, and loads no document of any
other claim. It does so each night until the folder has a file. One that holds only a photograph, which is not loaded
either, passes.

Promise (reference/permissions.md): only a restriction that would protect nothing is refused; the advice to correct
the name leads nowhere, since it is right, and --allow-unknown in the job turns the check off for every row. Cause:
internal/ingest/importer/permissions.go, checkNames, knows only the folders that --folders made rows for, and an
empty directory gets none. CONTROL=1 puts a photograph in the folder.
"""

import os

from lib import ROOT, Cluster, finish, port, say, write

CONTROL = os.environ.get("CONTROL")
SMALL = ("--store-replicas", "1", "--replicas", "1", "--shards", "1", "--gateways", "1")
c = Cluster(port(7400), *SMALL)
share = os.path.join(ROOT, "share")
rows = "object,relation,subject\ngroup:claims,member,user:ana\ngroup:claims,member,user:ben\nfolder:share,viewer,group:claims\n"
write("share/CLM-1/note.txt", "The roofer has finished the slates.\n")
c.cli("import", "--folders", share, write("acl.csv", rows))
os.makedirs(os.path.join(share, "CLM-2"))
if CONTROL:
    write("share/CLM-2/photo.jpg", "not read")
write("share/CLM-1/glazier.txt", "The glazier has finished the panes.\n")
r = c.cli("import", "--folders", share, write("acl.csv", rows + "folder:share/CLM-2,blocked,user:ben\n"), check=False)
say(r.text)
finish(
    not c.texts("ana", "glazier"),
    f"exit {r.returncode}; the other claim's new file is " + ("served" if c.texts("ana", "glazier") else "not loaded"),
)
