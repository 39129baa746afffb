"""A person puts hr/payroll in the folder vault. Its files then go into general/news, whose own file is hidden from its
readers. CONTROL=1 leaves payroll in hr.
"""

import os

from lib import ROOT, Cluster, add, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def load():
    say(c.cli("import", "--folders", ROOT + "/share").text)


def move(old, new):
    os.renames(f"{ROOT}/share/{old}", f"{ROOT}/share/{new}")


OWN = "share/general/news/canteen.md"
write("share/hr/payroll/bonus.md", "The finance director gets a bonus of ninety thousand pounds this year.\n")
write("share/hr/payroll/cuts.md", "Forty posts in the Leeds office will be cut before the summer.\n")
write("share/hr/payroll/dates.md", "Salaries are paid on the last Friday of the month.\n")
write("share/hr/leave.md", "Holidays must be agreed with your manager in advance.\n")
write("share/general/visits.md", "Every visitor has to sign in at the front desk.\n")
write(OWN, "The canteen will be repainted in a cheerful yellow next week.\n")
load()
c.perms(
    add("folder:share/hr/payroll", "viewer", "user:ana"),
    add("folder:share/hr", "viewer", "user:clerk"),
    add("folder:share/general", "viewer", "group:staff"),
    *(add("group:staff", "member", "user:" + user) for user in ("ana", "bob", "clerk")),
)
c.perms(add("folder:vault", "viewer", "user:boss"))
if not CONTROL:
    c.cli("grant", "folder:share/hr/payroll", "parent", "folder:vault")
assert c.sees("bob", OWN)
for name in ("bonus.md", "cuts.md", "dates.md"):
    move("hr/payroll/" + name, "general/news/" + name)
load()
load()
say(c.cli("lift", check=False).text)
hidden = not c.sees("bob", OWN)
gained = c.sees("boss", OWN)
finish(hidden or gained, f"the own file of news is hidden from bob: {hidden}; the vault's viewer reads it: {gained}")
