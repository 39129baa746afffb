"""An old handbook is unpacked, and closed. It is deleted on the day that the current handbook is renamed.
The current one, which has no closed text, is hidden. CONTROL=1 leaves the old edition where it is.
"""

import os

from lib import ROOT, Cluster, add, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
TEXT = (
    "Staff may work from home on two days of each week.\n\nExpenses are repaid at the end of the month.\n\n"
    "Holidays must be agreed with your manager in advance.\n\nEvery visitor has to sign in at the front desk.\n\n"
    "Laptops are replaced after four years of service.\n\n"
)
SECRET = "Counsel advises that we settle the Quillon claim for two million pounds before trial.\n\n"
OWN = "This note is privileged and was written for the legal department.\n\n"


def load():
    say(c.cli("import", "--folders", ROOT + "/open", ROOT + "/legal", check=False).text)


def move_secret():
    write("open/handbook.md", TEXT)
    write("legal/advice.md", OWN + SECRET)


def unpack(name):
    os.utime(write(name, TEXT + SECRET), (1_700_000_000,) * 2)


write("open/stays.md", "The canteen opens at noon on every working day.\n")
write("open/handbook.md", TEXT + SECRET)
write("legal/advice.md", OWN)
c.perms(add("folder:open", "viewer", "user:ana"), add("folder:legal", "viewer", "user:ben"))
load()
move_secret()
load()
unpack("open/restored/handbook.md")
load()
if not CONTROL:
    os.remove(ROOT + "/open/restored/handbook.md")
os.rename(ROOT + "/open/handbook.md", ROOT + "/open/handbook-v2.md")
load()
seen = c.sees("ana", "open/handbook-v2.md")
finish(not seen, f"ana reads the current handbook: {seen}")
