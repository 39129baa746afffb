"""The nightly import runs as a service account, on a folder that is a disk's root, and so has a lost+found that only
root may open. (Any one private subfolder does the same.) Every import ends with 'open lost+found: permission denied.
Nothing was written'. A deleted file stays served, a wall in the same command's CSV isn't applied, and no flag leaves
a folder out. An unreadable file, by contrast, is named, and the rest is loaded.

Promise (files.md imports /mnt/claims; concepts.md): 'A change that closes access applies at once'. Backups and
archives already pass over lost+found. Cause: internal/ingest/source/text.go ends the walk at the first directory
that it can't read. CONTROL=1 leaves lost+found readable.
"""

import os
import shutil
import subprocess
import sys

from lib import PICKET, ROOT, Cluster, finish, port, say, write

CONTROL = os.environ.get("CONTROL")
SMALL = ("--store-replicas", "1", "--replicas", "1", "--shards", "1", "--gateways", "1")
c = Cluster(port(7400), *SMALL)
share, home = os.path.join(ROOT, "share"), os.path.join(ROOT, "home")
if os.geteuid():
    sys.exit(2)
os.umask(0o022)
os.chmod(ROOT, 0o755)
os.mkdir(home)
os.chown(home, 65534, 65534)
binary = shutil.copy(PICKET, home)
env = {
    "PICKET_KEY": c.cli("key", "create", "--scope", "documents,permissions", "nightly").stdout.strip(),
    "TMPDIR": ".",
}


def night(rows):
    write("acl.csv", "object,relation,subject\nfolder:share,viewer,user:ana\n" + rows)
    r = subprocess.run(
        [
            binary,
            "import",
            "--url",
            c.nodes["gateway-0"]["url"],
            "--cache",
            "cache",
            "--folders",
            share,
            ROOT + "/acl.csv",
        ],
        cwd=home,
        env=env,
        user=65534,
        group=65534,
        capture_output=True,
        text=True,
    )
    say(r.returncode, r.stdout, r.stderr)
    return r.returncode


gone = write("share/gone.txt", "A misfiled letter about a divorce.\n")
write("share/walled.txt", "A claim by the aunt of a handler.\n")
write("share/other.txt", "Hail dented the bonnet.\n")
assert night("") == 0 and c.sees("ana", "share/gone.txt")
os.mkdir(share + "/lost+found", 0o755 if CONTROL else 0o700)
os.remove(gone)
code = night("doc:share/walled.txt,blocked,user:ana\n")
served = [id for id in ("share/gone.txt", "share/walled.txt") if c.sees("ana", id)]
finish(bool(served), f"exit {code}; deleted or walled, and still served: {served}")
