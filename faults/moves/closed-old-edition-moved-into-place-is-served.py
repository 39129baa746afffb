"""A paragraph moves from the open handbook to legal's file. The old handbook is unpacked into restored/, and closed.
Then it is moved over the handbook, and the paragraph is served. CONTROL=1 unpacks it straight over the handbook.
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
if CONTROL:
    unpack("open/handbook.md")
else:
    unpack("open/restored/handbook.md")
    load()
    say("ana reads it in restored/:", c.sees("ana", "open/restored/handbook.md"))
    os.rename(ROOT + "/open/restored/handbook.md", ROOT + "/open/handbook.md")
load()
seen = "Quillon" in str(c.get("ana", "open/handbook.md"))
finish(seen, f"ana reads counsel's advice in the handbook: {seen}")
