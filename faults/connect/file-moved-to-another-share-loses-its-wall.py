"""Two shares are connected. A file on one has a wall against ana, and somebody moves it, unchanged, to the other. If
that other share's connector is the first to make a pass, ana is served the file there, for good. Nothing is listed
or asked.

Promise 9 ("the same document"), and docs/connect.md ("they follow a file that is moved"). Each connector imports a
local copy. The first share's copy still has the file, so the importer takes the new one for a copy whose original
stays (tree/same.go matchText). When the original goes, its wall doesn't follow, since between roots by path only a
sure move carries one. With CONTROL=1 the share that the file has left is read first.
"""

import os

import domain
from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
domain.CONFIGURATION += "[other]\npath = {0}/other\nread only = no\n"
d = domain.Domain(c)
os.mkdir(d.dir + "/other")
os.chmod(d.dir + "/other", 0o777)


def at_shares(statements):
    d.client("Administrator", "other = smb.Conn('127.0.0.1', 'other', lp, who)\n" + statements).check_returncode()


def read_other():
    share = d.connect("other", "smb://127.0.0.1/other")
    while share.poll() is None:
        d.read_directory()
    assert not share.returncode


at_shares("""
share.savefile('suit.txt', b'Smith sues his neighbour Ana over the flooded cellar in Elm Street.')
share = other
rules('', 'D:P(A;OICI;0x1f01ff;;;WD)')
other.savefile('list.txt', b'The other share has a file of its own.')
""")
d.read_share()
read_other()
assert c.sees("ana", "files/suit.txt")
c.cli("grant", "doc:files/suit.txt", "blocked", "user:ana")
d.read_share()
assert not c.sees("ana", "files/suit.txt")

at_shares("other.savefile('suit.txt', share.loadfile('suit.txt'))\nshare.unlink('suit.txt')")  # as Explorer moves it
if os.environ.get("CONTROL"):
    d.read_share()
for _ in range(2):
    read_other()
    d.read_share()
assert c.sees("ana", "other/list.txt") and not c.sees("Administrator", "files/suit.txt")
finish(c.sees("ana", "other/suit.txt"), "ana is served the walled file on the share that it was moved to")
