"""A name is taken out of a file. The share's connector starts with an empty --state (as after the upgrade, which trusts
none of the old one) while the directory's connector is down. It reads the new bytes, and yet the old text stays
served for as long as it waits.

docs/reference/connect.md: "a file is edited: It is closed until its new text is loaded", and "missing or edited
files are closed without waiting". It is edit-waits-for-dead-directory again: filetree/fetch.go gives a file without
a record the fate `unknown`, and copy.go isOutdatedBy takes that for current. Bounded by the lease. The release has
it too. With CONTROL=1 the state is kept.
"""

import os
import shutil
import time

import domain
from lib import Cluster, finish, port

HOW, CONTROL = os.environ.get("HOW", ""), os.environ.get("CONTROL")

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


at("share.savefile('note.txt', b'The witness is Mrs Okafor of Elm Street.')")
read("files")
at("share.savefile('note.txt', b'The witness is not to be named in this file.')")
if not CONTROL:
    shutil.rmtree(c.dir + "/connect/files")
share = d.connect("files", "smb://127.0.0.1/share")
time.sleep(20)
assert share.poll() is None
finish("Okafor" in str(c.get("ana", "files/note.txt")), "the removed name is served 20 s after the connector's start")
