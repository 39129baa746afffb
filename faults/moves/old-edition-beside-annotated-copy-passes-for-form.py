"""A handbook is redacted, and its full text is kept in legal/ with a note. An older edition with a line that no import
has seen is unpacked. The two pass for forms, and it is served. CONTROL=1 leaves out that line.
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


write("open/stays.md", "The canteen opens at noon on every working day.\n")
write("open/handbook.md", TEXT + SECRET)
write("legal/advice.md", OWN)
c.perms(add("folder:open", "viewer", "user:ana"), add("folder:legal", "viewer", "user:ben"))
load()
write("legal/handbook-full.md", OWN + TEXT + SECRET)
write("open/handbook.md", TEXT)
load()
name = "open/restored/handbook.md"
old = TEXT if CONTROL else TEXT + "This edition was approved by the board in March.\n\n"
os.utime(write(name, old + SECRET), (1_700_000_000,) * 2)
load()
seen = "Quillon" in str(c.get("ana", name))
finish(seen, f"ana reads counsel's advice in {name}: {seen}")
