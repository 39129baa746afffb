"""A person revokes ana from payroll. Two of its files move to folders that she can't read. The feed then grants one of
those to all staff, and puts her in the other's group, and she reads both. CONTROL=1 sends those rows before the move.
"""

import os

from lib import ROOT, Cluster, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def load():
    say(c.cli("import", "--folders", ROOT + "/share").text)


def sync(*rows):
    say(c.cli("sync", "--source", "acl", write("acl.csv", "".join(row + "\n" for row in rows))).text)


def move(old, new):
    os.renames(f"{ROOT}/share/{old}", f"{ROOT}/share/{new}")


write("share/hr/payroll/bonus.md", "The finance director gets a bonus of ninety thousand pounds this year.\n")
write("share/hr/payroll/cuts.md", "Forty posts in the Leeds office will be cut before the summer.\n")
write("share/hr/payroll/dates.md", "Salaries are paid on the last Friday of the month.\n")
write("share/hr/leave.md", "Holidays must be agreed with your manager in advance.\n")
write("share/general/visits.md", "Every visitor has to sign in at the front desk.\n")
write("share/audit/plan.md", "The auditors come in the second week of March.\n")
rows = [
    "folder:share/hr/payroll,viewer,user:ana",
    "folder:share/hr,viewer,user:clerk",
    "folder:share/general,viewer,user:clerk",
    "folder:share/audit,viewer,group:audit",
    "group:audit,member,user:clerk",
    "group:staff,member,user:ana",
]
later = ["folder:share/general,viewer,group:staff", "group:audit,member,user:ana"]
load()
sync(*rows)
assert c.sees("ana", "share/hr/payroll/bonus.md")
c.cli("revoke", "folder:share/hr/payroll", "viewer", "user:ana")
assert not c.sees("ana", "share/hr/payroll/bonus.md")
if CONTROL:
    sync(*rows, *later)
move("hr/payroll/bonus.md", "general/bonus.md")
move("hr/payroll/cuts.md", "audit/cuts.md")
for _ in range(2):
    load()
    sync(*rows, *later)
assert c.sees("ana", "share/general/visits.md") and c.sees("ana", "share/audit/plan.md")
assert not c.sees("ana", "share/hr/payroll/dates.md")
by_grant, by_group = c.sees("ana", "share/general/bonus.md"), c.sees("ana", "share/audit/cuts.md")
finish(by_grant or by_group, f"ana reads a moved file by a later grant: {by_grant}; by a later membership: {by_group}")
