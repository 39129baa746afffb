"""One share is a folder of another, as a department's share often is, and both are connected. A file in it is
retracted, purged or walled under one of its two ids. Ana is still served it under the other, after any number of
passes; nothing is listed or asked.

docs/reference/connect.md, "Several paths to one file": "Each gets what people have put on the others, at the next
pass". The cluster has the same FileIdentity for both documents, but tree/share.go linkTwins looks only within one
walk, and same.go byIdentity leaves out other shares. (For that reason a walled file that is moved between shares on
the server's disk, and rewritten, loses its wall too, despite its inode and birth.) The release has it too. With
CONTROL=1 the second path is a link in the first share.
"""

import os

import domain
from lib import Cluster, finish, port

HOW, CONTROL = os.environ.get("HOW", ""), os.environ.get("CONTROL")

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
domain.CONFIGURATION += "[other]\npath = {0}/share/hr\nread only = no\n"
d = domain.Domain(c)
os.mkdir(d.dir + "/share/hr")
os.chmod(d.dir + "/share/hr", 0o777)


def at(statements):
    done = d.client("Administrator", "other = smb.Conn('127.0.0.1', 'other', lp, who)\n" + statements)
    assert not done.returncode, done.stderr


def read(source):
    d.read_directory()
    share = d.connect(source, "smb://127.0.0.1/" + {"files": "share"}.get(source, source))
    while share.poll() is None:
        d.read_directory()
    assert not share.returncode


at("""other.savefile('retracted.txt', b'The cover for flooding has no upper limit whatsoever.')
other.savefile('purged.txt', b'Mrs Okafor has been treated for depression since last March.')
other.savefile('walled.txt', b'Smith sues his neighbour Ana over the flooded cellar in Elm Street.')
for name in ('', 'retracted.txt', 'purged.txt', 'walled.txt'): rules(('hr/' + name).strip('/'), 'D:P(A;OICI;0x1f01ff;;;WD)')""")
if CONTROL:
    os.symlink("hr", d.dir + "/share/link")
second, names = "files/link/" if CONTROL else "other/", ["retracted.txt", "purged.txt", "walled.txt"]
sources = ["files"] if CONTROL else ["files", "other"]
for source in sources:
    read(source)
assert all(c.sees("ana", second + name) for name in names)
c.cli("retract", "files/hr/retracted.txt")
c.cli("purge", "files/hr/purged.txt")
c.cli("grant", "doc:files/hr/walled.txt", "blocked", "user:ana")
for source in sources * 2:
    read(source)
served = [second + name for name in names if c.sees("ana", second + name)]
finish(bool(served), f"ana is served {served}")
