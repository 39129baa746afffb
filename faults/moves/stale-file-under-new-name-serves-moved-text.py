"""A paragraph moves from the open handbook to legal's file. The old handbook is unpacked with its old date into a
subfolder, and the paragraph is served. CONTROL=1 unpacks it over the handbook.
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


def load():
    say(c.cli("import", "--folders", ROOT + "/open", ROOT + "/legal", check=False).text)


write("open/stays.md", "The canteen opens at noon on every working day.\n")
write("legal/stays.md", "The hearing is listed for the spring of next year.\n")
c.perms(add("folder:open", "viewer", "user:ana"), add("folder:open", "viewer", "user:ben"))
c.perms(add("folder:legal", "viewer", "user:ben"))
SECRET = "Counsel advises that we settle the Quillon claim for two million pounds before trial.\n\n"
OWN = "This note is privileged and was written for the legal department.\n\n"
for has_moved in (False, True, True):
    write("open/handbook.md", TEXT + ("" if has_moved else SECRET))
    write("legal/advice.md", OWN + (SECRET if has_moved else ""))
    load()
name = "open/handbook.md" if CONTROL else "open/restored/handbook.md"
os.utime(write(name, TEXT + SECRET), (1_700_000_000,) * 2)
load()
seen = "Quillon" in str(c.get("ana", name))
finish(seen, f"ana reads counsel's advice in {name}: {seen}")
