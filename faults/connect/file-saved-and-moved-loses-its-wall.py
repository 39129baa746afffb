"""A connected file has a wall against ana. Somebody adds a line in Word, which saves under a new identity, and then
drags the file to another folder, both between two passes. Ana is served all of its text there, for good. Nothing is
listed or asked.

Promise 9 lets "a root that is imported --by-path" shed it, and docs/connect.md admits it; promise 12 says that
people's walls lie on top. filetree/load.go importCopy forces ByPath, so the new file's name and sentences carry no
wall, though the share can't say one. With CONTROL=1 there is a pass between the save and the move.
"""

import os

from domain import Domain
from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
TEXT = "Smith sues his neighbour Ana over the flooded cellar in Elm Street."
d.client("Administrator", f"share.mkdir('closed')\nshare.savefile('suit.txt', b'{TEXT}')").check_returncode()
d.read_share()
c.cli("grant", "doc:files/suit.txt", "blocked", "user:ana")
assert not c.sees("ana", "files/suit.txt")
save = f"share.savefile('~WRD1.tmp', b'{TEXT} It is settled.')\nshare.unlink('suit.txt')\nshare.rename('~WRD1.tmp', 'suit.txt')"
d.client("Administrator", save).check_returncode()
if os.environ.get("CONTROL"):
    d.read_share()
d.client("Administrator", r"share.rename('suit.txt', 'closed\\suit.txt')").check_returncode()
d.read_share()
assert c.sees("Administrator", "files/closed/suit.txt")
finish(c.sees("ana", "files/closed/suit.txt"), "ana is served the walled file in its new folder")
