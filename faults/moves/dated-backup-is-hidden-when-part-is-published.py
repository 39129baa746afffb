"""Legal copies its draft with its date, and moves a paragraph to the open page. The copy loses its readers.
CONTROL=1 has an import between the two steps.
"""

import os
import shutil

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
NOTICE = "The Leeds office will move to Wellington Place at the end of June.\n\n"
path = write("legal/draft.md", TEXT + NOTICE)
os.utime(path, (1_700_000_000,) * 2)
load()
load()
shutil.copy2(path, ROOT + "/legal/draft-v1.md")
if CONTROL:
    load()
write("legal/draft.md", TEXT)
write("open/news.md", NEWS + NOTICE)
load()
readers = [user for user in ("ana", "ben") if c.sees(user, "legal/draft-v1.md")]
finish("ben" not in readers, f"the readers of legal's own copy: {readers}")
