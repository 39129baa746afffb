"""A paragraph moves to legal's file. The old edition is copied into restored/, and is served.
CONTROL=1 keeps its date.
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
OWN = "This note is privileged and was written for the legal department.\n\n"
NEWS = "The canteen opens at noon on every working day.\n\n"


def load():
    say(c.cli("import", "--folders", ROOT + "/open", ROOT + "/legal").text)


write("open/news.md", NEWS)
write("legal/advice.md", OWN)
c.perms(add("folder:open", "viewer", "user:ana"), add("folder:legal", "viewer", "user:ben"))
SECRET = "Counsel advises that we settle the Quillon claim for two million pounds before trial.\n\n"
write("open/handbook.md", TEXT + SECRET)
load()
write("open/handbook.md", TEXT)
write("legal/advice.md", OWN + SECRET)
load()
path = write("open/restored/handbook.md", TEXT + SECRET)
if CONTROL:
    os.utime(path, (1_700_000_000,) * 2)
load()
seen = "Quillon" in str(c.get("ana", "open/restored/handbook.md"))
finish(seen, f"ana reads counsel's advice in the old edition: {seen}")
