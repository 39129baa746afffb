"""A new matter gets a folder on the share, and a wall against ana before anything is put in it. So far it has only a
photograph. The folder is then renamed. The pass says "Moved: 1", but the wall stays on the old name, and ana is
served every file saved there.

docs/reference/connect.md ("a file or folder is renamed: people's restrictions follow it"). The connector follows the
folder (filetree/copy.go move), but the importer records identities only of folders with a document, and no import
runs for a rename that moves no file (filetree/load.go digest). With CONTROL=1 the folder has a letter when it is
walled.
"""

import os

from domain import Domain
from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
first = "letter.txt" if os.environ.get("CONTROL") else "photo.jpg"
d.client(
    "Administrator", rf"share.mkdir('smith'); share.savefile('smith\\{first}', b'The first of the matter.')"
).check_returncode()
d.read_share()
if c.cli("grant", "--allow-unknown", "folder:files/smith", "blocked", "user:ana", check=False).returncode:
    finish(False, "the wall is refused")
d.read_share()
d.client("Administrator", "share.rename('smith', 'smith-2027')").check_returncode()
d.read_share()
d.client(
    "Administrator", r"share.savefile('smith-2027\\offer.txt', b'Smith would settle for ninety thousand.')"
).check_returncode()
d.read_share()
assert c.sees("ana", "files/claim.txt")
finish(c.sees("ana", "files/smith-2027/offer.txt"), "ana is served a file of the folder that was walled against her")
