"""Ana is revoked from hr/payroll. hr moves into general, which all staff view. Nothing is withheld, and she reads
payroll again. CONTROL=1 moves payroll alone, which is withheld.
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
write("share/general/news/canteen.md", "The canteen will be repainted in a cheerful yellow next week.\n")


def night():
    load()
    sync(
        "folder:share/hr/payroll,viewer,user:ana",
        "folder:share/hr,viewer,user:clerk",
        "folder:share/general,viewer,group:staff",
        *(f"group:staff,member,user:{user}" for user in ("ana", "bob", "clerk")),
    )


def revoke():
    c.cli("revoke", "folder:share/hr/payroll", "viewer", "user:ana")
    assert not c.sees("ana", "share/hr/payroll/bonus.md")


night()
revoke()
folder, new = ("hr/payroll", "general/payroll") if CONTROL else ("hr", "general/hr")
move(folder, new)
night()
night()
reads = c.sees("ana", "share/hr/payroll/bonus.md".replace(folder, new))
finish(reads, f"ana reads payroll in its new place: {reads}")
