"""Somebody keeps a copy of the open handbook in legal's folder. The handbook is deleted by mistake, and restored
unchanged on the next day. Nobody can read it any more. CONTROL=1 has no copy.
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
path = write("open/handbook.md", TEXT)
load()
if not CONTROL:
    write("legal/my-copy.md", TEXT)
load()
assert c.sees("ana", "open/handbook.md")
os.remove(path)
load()
write("open/handbook.md", TEXT)
load()
load()
lost = [user for user in ("ana", "ben") if not c.sees(user, "open/handbook.md")]
finish(bool(lost), f"the restored handbook is hidden from {lost}")
