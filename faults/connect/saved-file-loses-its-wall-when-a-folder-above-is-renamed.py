"""A connected file has a wall against ana. Its author saves it in Word, and moves nothing. Before the next pass
somebody else renames a folder above it. The file has its name and lies in the same folder, but ana is served it, for
good. Nothing is listed or asked. With HOW=locked there are two passes after the save, while the file is still
locked, and the folder is renamed only then.

docs/reference/connect.md ("a file or folder is renamed: people's restrictions follow it"; its exception is a file
that is "both moved and saved" between two passes). filetree/copy.go fetch gives a saved file a new inode unless the
server's id is the same, though it replaces a file at that very place, so the importer can't follow it. With
CONTROL=1 the file is edited in place.
"""

import os
import subprocess

import domain
from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = domain.Domain(c)
TEXT, FILE = "Smith sues his neighbour Ana over the flooded cellar in Elm Street.", r"r'claims\smith\suit.txt'"


def at_share(statements):
    d.client("Administrator", statements).check_returncode()


at_share(rf"share.mkdir('claims'); share.mkdir(r'claims\smith'); share.savefile({FILE}, b'{TEXT}')")
d.read_share()
c.cli("grant", "doc:files/claims/smith/suit.txt", "blocked", "user:ana")
if os.environ.get("CONTROL"):
    at_share(f"share.savefile({FILE}, b'{TEXT} It is settled.')")
else:
    at_share(
        f"share.savefile('~WRD1.tmp', b'{TEXT} It is settled.'); share.unlink({FILE}); share.rename('~WRD1.tmp', {FILE})"
    )
if os.environ.get("HOW") == "locked":
    lock = domain.CLIENT + f"share.create({FILE}, DesiredAccess=3, ShareAccess=0); print(flush=True); sys.stdin.read()"
    command = ["/usr/bin/python3", "-c", lock, d.conf, f"PICKET\\Administrator%{domain.PASSWORD}"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as editor:
        assert editor.stdout.readline()
        d.read_share()
        d.read_share()
at_share("share.rename('claims', 'claims-2027')")
d.read_share()
assert c.sees("Administrator", "files/claims-2027/smith/suit.txt")
finish(c.sees("ana", "files/claims-2027/smith/suit.txt"), "ana is served the walled file")
