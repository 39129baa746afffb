"""One of two index shards is paused, and searches go on from the other. The share closes a file to ana, and the running
connector writes that. Then it stops reading the share, for up to ten minutes and without a word. Ana goes on finding
the files that are closed to her, or deleted, in that time, though both stores are well and a closing needs no index.

docs/reference/connect.md ("what closes is written as soon as it is seen"; "from a deny to its effect: 5 to 19 s"),
and the brief's paused shard. filetree/report.go describe waits in importer.Await for every shard after any change of
rules, even one that only closes, and unlike the pass's other long steps it has no walks beside it (pass.watching).
With CONTROL=1 no shard is paused.
"""

import os
import subprocess
import time

import lib
from domain import ADMIN_READS, Domain
from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "2", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
d.client(
    "Administrator", "for n in range(16): share.savefile(f'{n}.txt', b'Hail on roof number %d.' % n)"
).check_returncode()
d.read_share()
for source in (
    ("staff", "--directory-ca", d.dir + "/ca.pem", "ldaps://127.0.0.1/DC=picket,DC=test"),
    ("files", "smb://127.0.0.1/share"),
):
    lib.PROCESSES.append(
        subprocess.Popen([lib.PICKET, "connect", "--dir", c.dir, "--every", "1s", "--source", *source])
    )
time.sleep(3)
if not os.environ.get("CONTROL"):
    c.pause("index-0-0")


def found():
    return {result["documentId"].split("/")[1] for result in c.search("ana", "hail", limit=20).get("results", [])}


def stays(names, seconds):
    deadline = time.time() + seconds
    while names & found() and time.time() < deadline:
        time.sleep(0.5)
    return names & found()


first, closed, deleted = sorted(found())[:3]
d.client("Administrator", f"rules('{first}', 'D:P{ADMIN_READS}')").check_returncode()
assert not stays({first}, 30)
time.sleep(2)
d.client("Administrator", f"rules('{closed}', 'D:P{ADMIN_READS}'); share.unlink('{deleted}')").check_returncode()
assert d.client("ana", f"share.loadfile('{closed}')").returncode
seconds = int(os.environ.get("WAIT", 45))
left = stays({closed, deleted}, seconds)
finish(left, f"{seconds} s after {closed} was closed and {deleted} deleted, ana finds {sorted(left)}")
