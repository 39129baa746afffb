"""Forty payslips on a share came out of one zip, so they have one size and date. Ana may open only her team's. The
connector's --state is put back from a backup (tar), and nothing changes at the share. The next pass says "Moved",
and shuffles the files' texts: ana is served payslips that she can't open, under the names of those that she can, on
later passes too.

Promise 12. filetree/copy.go records a local file by its inode number alone, and record.matches checks only size and
date. The copies get the same numbers in another order, so move renames each file's bytes to another's place, and has
accepts them. It needs a file system that uses inode numbers again, such as ext4. With CONTROL=1 the state is deleted
and not put back.
"""

import os
import re
import shutil

from domain import ADMIN_READS, READ, Domain, run
from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
d.client(
    "Administrator",
    rf"""
share.mkdir('pay')
for n in range(40):
    name = f'pay\\{{n:02}}.txt'
    share.savefile(name, f'Employee {{n:02}} earns {{30000 + 937 * n}} a year.'.encode())
    rules(name, 'D:P{ADMIN_READS}' + ('(A;;{READ};;;{d.ana})' if n % 4 == 0 else ''))
""",
).check_returncode()
for n in range(40):
    os.utime(f"{d.dir}/share/pay/{n:02}.txt", (1_700_000_000, 1_700_000_000))


def forbidden():
    served = re.findall(r"Employee (\d+)", str([c.get("ana", f"files/pay/{n:02}.txt") for n in range(40)]))
    assert served
    return [n for n in served if int(n) % 4]


state = c.dir + "/connect/files"
for _ in range(6):  # other programs on the disk may take the numbers first
    d.read_share()
    assert not forbidden()
    run("tar", "--format=posix", "-cf", state + ".tar", "-C", state, ".")
    shutil.rmtree(state)
    os.mkdir(state, 0o700)
    if not os.environ.get("CONTROL"):
        run("tar", "-xf", state + ".tar", "-C", state)
    d.read_share()
    d.read_share()
    if leaked := forbidden():
        assert d.client("ana", rf"share.loadfile('pay\\{leaked[0]}.txt')").returncode
        finish(True, f"ana is served the payslips of {leaked}, which she can't open")
finish(False, "ana is served only her team's payslips")
