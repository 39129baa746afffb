"""Ana is revoked from org/hr/payroll. hr moves into general, the rest of org is deleted, and she reads payroll again.
CONTROL=1 keeps the rest of org.
"""

import os
import shutil

from lib import ROOT, Cluster, finish, port, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
write("share/org/hr/payroll/bonus.md", "The finance director gets a bonus of ninety thousand pounds this year.")
write("share/org/hr/payroll/cuts.md", "Forty posts in the Leeds office will be cut before the summer.")
write("share/org/hr/leave.md", "Holidays must be agreed with your manager in advance.")
write("share/org/plan.md", "Our strategy is to open three new shops along the coast.")
write("share/org/chart.md", "Each department reports to a member of the board.")
write("share/general/visits.md", "Every visitor has to sign in at the front desk.")
ACL = """folder:share/org/hr/payroll,viewer,user:ana
folder:share/org/hr,viewer,user:clerk
folder:share/general,viewer,group:staff
group:staff,member,user:ana
"""


def night():
    c.cli("import", "--folders", ROOT + "/share")
    c.cli("sync", "--source", "acl", write("acl.csv", ACL))


night()
c.cli("revoke", "folder:share/org/hr/payroll", "viewer", "user:ana")
assert not c.sees("ana", "share/org/hr/payroll/bonus.md")
os.rename(ROOT + "/share/org/hr", ROOT + "/share/general/hr")
if not CONTROL:
    shutil.rmtree(ROOT + "/share/org")
night()
night()
reads = c.sees("ana", "share/general/hr/payroll/bonus.md")
finish(reads, f"ana reads payroll in its new place: {reads}")
