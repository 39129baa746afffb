"""A zip has left a matter in smith/smith, and that inner folder has a wall against ana. Somebody tidies up, so that the
inner folder takes the outer one's place. Its old files keep the wall, but ana is served every file that is saved
there later.

docs/reference/connect.md ("a file or folder is renamed: people's restrictions follow it"). tree/folders.go
folderMoves drops every move of a folder to a name above it (isWithin), even when its identity shows it to be the
same. With CONTROL=1 it gets another name.
"""

import os

from domain import Domain
from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)


def at_share(statements):
    d.client("Administrator", statements).check_returncode()
    d.read_share()


at_share(
    r"share.mkdir('smith'); share.mkdir('smith\\smith'); share.savefile('smith\\smith\\suit.txt', b'Smith sues Ana.')"
)
c.cli("grant", "folder:files/smith/smith", "blocked", "user:ana")
name = "smith-2027" if os.environ.get("CONTROL") else "smith"
at_share(rf"share.rename('smith\\smith', 'new'); share.rmdir('smith'); share.rename('new', '{name}')")
at_share(rf"share.savefile('{name}\\offer.txt', b'Smith would settle for ninety thousand.')")
assert c.sees("ana", "files/claim.txt") and not c.sees("ana", f"files/{name}/suit.txt")
finish(c.sees("ana", f"files/{name}/offer.txt"), "ana is served a new file of the folder that was walled against her")
