"""A connected file of a kind that Picket can't read, such as `suit.dat`, has a wall against ana. It is renamed to
`suit.txt`, and she is served it.

Promise 9. Cause: the cluster keeps no identity for a file of a kind without a reader. CONTROL=1 gives it a readable
kind from the start.
"""

import os
import subprocess
import time

import domain
from lib import PROCESSES, Cluster, finish, port

HOW, CONTROL = "kind", os.environ.get("CONTROL")

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
domain.CONFIGURATION += "[other]\npath = {0}/other\nread only = no\n"
d = domain.Domain(c)
os.mkdir(d.dir + "/other")
os.chmod(d.dir + "/other", 0o777)


def at(statements):
    done = d.client("Administrator", "other = smb.Conn('127.0.0.1', 'other', lp, who)\n" + statements)
    assert not done.returncode, done.stderr


def read(source):
    d.read_directory()
    share = d.connect(source, "smb://127.0.0.1/" + {"files": "share"}.get(source, source))
    while share.poll() is None:
        d.read_directory()
    assert not share.returncode


def lock(name):
    """Holds a file open without sharing it, until the result is killed."""
    hold = f"share.create({name.replace('/', chr(92))!r}, DesiredAccess=3, ShareAccess=0); print(flush=True); sys.stdin.read()"
    login = [d.conf, f"PICKET\\Administrator%{domain.PASSWORD}"]
    holder = subprocess.Popen(
        ["/usr/bin/python3", "-c", domain.CLIENT + hold, *login], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    PROCESSES.append(holder)
    assert holder.stdout.readline()
    return holder


def unlock(holder):
    holder.stdin.close()
    holder.wait()
    time.sleep(0.5)


old = {"": "smith/suit.txt", "own": "open/suit.txt", "kind": "open/suit.txt" if CONTROL else "open/suit.dat"}[HOW]
at(
    "share.mkdir('smith'); share.mkdir('open'); share.savefile('smith/a.txt', b'A first note on this matter.'); share.savefile('open/b.txt', b'The canteen opens at noon.')"
)
read("files")
c.cli("grant", "folder:files/smith", "blocked", "user:ana")
at(f"share.savefile({old!r}, b'Smith sues his neighbour Ana over the flooded cellar in Elm Street.')")
holder = None if CONTROL or HOW == "kind" else lock(old)
read("files")
if HOW:
    c.cli("grant", "doc:files/" + old, "blocked", "user:ana", "--allow-unknown")
read("files")
if holder:
    unlock(holder)
at(f"share.rename({old!r}, 'open/final.txt')")
read("files")
read("files")
assert c.sees("Administrator", "files/open/final.txt") and c.sees("ana", "files/open/b.txt")
finish(c.sees("ana", "files/open/final.txt"), "ana is served the walled file under its new name")
