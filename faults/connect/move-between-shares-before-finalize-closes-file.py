"""The changelog's order: the nodes and the connectors are upgraded, and `upgrade finalize` comes later. In between, a file that
nobody has restricted is copied to another share, and deleted a pass later. It gets the OLD share's rules, among them the gate
that admits nobody, and keeps them after finalize and any number of passes. It is listed, as a question.

Promise 5, and reference/connect.md ("The share's own rules never [follow]"). Cause, by its behaviour: until finalize the
permission store copies a share's gates to another share, whose connector takes down only its own (filetree/view.go, gatesOf).
CONTROL=1 finalizes before the move. It needs release 0.4.0 in RELEASE_040.
"""

import os

from share_rig import Shares

import lib
from lib import finish, say

CONTROL, NEW, TEXT = (
    os.environ.get("CONTROL"),
    lib.PICKET,
    "Hail has dented the bonnet of the insured car in Mill Lane.",
)
lib.PICKET = os.environ["RELEASE_040"]
s = Shares()
c = s.cluster


def read_both() -> None:
    s.read("files")
    s.read("other")


s.write("files/jones/hail.txt", TEXT)
s.write("other/canteen.txt", "The canteen opens at noon.")
read_both()
s.directory.kill()
c.stop(*c.nodes)
lib.PICKET = NEW
c.start(*c.nodes)
c.healthy()
s.follow_directory()
if CONTROL:
    c.cli("upgrade", "finalize")
read_both()
s.write("other/archive/hail.txt", TEXT)
read_both()
s.delete("files/jones/hail.txt")
read_both()
c.cli("upgrade", "finalize")
read_both()
read_both()
say(c.cli("review").text)
say(c.cli("explain", "--user", "ana", "--doc", "other/archive/hail.txt", check=False).text)
assert c.sees("ana", "other/canteen.txt")
finish(not c.sees("ana", "other/archive/hail.txt"), "nobody is served the moved file")
