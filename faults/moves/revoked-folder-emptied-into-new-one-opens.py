"""A person takes payroll out of hr. All of its files move to a new folder, which the feed gives to all staff. That
passes for a rename with a new grant, and they are served. CONTROL=1 leaves two files behind.
"""

import os

from lib import ROOT, Cluster, add, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c = Cluster(port(12400), *SMALL)


def load():
    say(c.cli("import", "--folders", ROOT + "/share").text)


def sync(*folders):
    rows = "".join(f"folder:share/{f},viewer,group:staff\n" for f in folders)
    rows += "group:staff,member,user:ana\ngroup:staff,member,user:clerk\n"
    say(c.cli("sync", "--source", "acl", write("acl.csv", rows)).text)


def move(old, new):
    os.renames(f"{ROOT}/share/{old}", f"{ROOT}/share/{new}")


write("share/hr/payroll/bonus.md", "The finance director gets a bonus of ninety thousand pounds this year.\n")
write("share/hr/payroll/cuts.md", "Forty posts in the Leeds office will be cut before the summer.\n")
write("share/hr/payroll/dates.md", "Salaries are paid on the last Friday of the month.\n")
write("share/hr/leave.md", "Holidays must be agreed with your manager in advance.\n")
write("share/general/visits.md", "Every visitor has to sign in at the front desk.\n")
load()
sync("hr", "general")
c.cli("revoke", "folder:share/hr/payroll", "parent", "folder:share/hr")
c.perms(add("folder:share/hr/payroll", "viewer", "user:clerk"))
assert not c.sees("ana", "share/hr/payroll/bonus.md") and c.sees("clerk", "share/hr/payroll/bonus.md")
move("hr/payroll/bonus.md", "archive/bonus.md")
if not CONTROL:
    for name in ("cuts.md", "dates.md"):
        move("hr/payroll/" + name, "archive/" + name)
for _ in range(2):
    load()
    sync("hr", "general", "archive")
reads = c.sees("ana", "share/archive/bonus.md")
finish(reads, f"ana reads the moved file: {reads}")
