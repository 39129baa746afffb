"""The cluster is upgraded from 0.1.2 midway.
Two forms are made from a template, which is then reworded. One is legal's. The other comes later to open/,
with its placeholder replaced by the customer. Nobody can read it. CONTROL=1 adds the customer below the placeholder.
"""

import os
import time

import lib
from lib import ROOT, Cluster, add, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
NEW, lib.PICKET = lib.PICKET, os.environ["PREVIOUS"]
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
BLANK = "The name of the customer goes here in capitals.\n\n"
STOCK = "Return this form to the claims desk within ten days.\n\n"
write("open/template.md", TEXT + STOCK + BLANK)
load()
write("legal/york.md", TEXT + STOCK + BLANK + "The York claim concerns a flooded warehouse by the river.\n")
form = write("desk/leeds.md", TEXT + STOCK + (BLANK if CONTROL else "") + "The customer is Mrs Hollis of Mill Lane.\n")
time.sleep(1.1)
write("open/news.md", NEWS + "The lift is out of order until Friday.\n")  # any later edit in the folder
load()
c.stop(*c.nodes)
lib.PICKET = NEW
c.start(*c.nodes)
c.healthy()
time.sleep(5)
write("open/template.md", TEXT + "Upload the completed form to the portal by Friday.\n\n" + BLANK)
load()
os.rename(form, ROOT + "/open/leeds.md")
load()
readers = [user for user in ("ana", "ben") if c.sees(user, "open/leeds.md")]
finish("ana" not in readers, f"the readers of the open form: {readers}")
