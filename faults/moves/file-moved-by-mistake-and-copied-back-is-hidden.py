"""A handbook is moved to legal/ by mistake. It is copied back with its date, and deleted from legal/ a night later.
Nobody can read it. CONTROL=1 deletes it from legal/ as it is copied back.
"""

import os

from lib import ROOT, Cluster, add, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
TEXT = "Staff may work from home on two days of each week.\n\nExpenses are repaid at the end of the month.\n"


def load():
    say(c.cli("import", "--folders", ROOT + "/open", ROOT + "/legal").text)


write("open/news.md", "The canteen opens at noon on every working day.\n")
write("legal/note.md", "This note is privileged and was written for the legal department.\n")
c.perms(add("folder:open", "viewer", "user:ana"), add("folder:legal", "viewer", "user:ben"))
os.utime(write("open/handbook.md", TEXT), (1_700_000_000,) * 2)
load()
os.rename(ROOT + "/open/handbook.md", ROOT + "/legal/handbook.md")
load()
os.utime(write("open/handbook.md", TEXT), (1_700_000_000,) * 2)
if not CONTROL:
    load()
os.remove(ROOT + "/legal/handbook.md")
load()
load()
seen = c.sees("ana", "open/handbook.md")
finish(not seen, f"ana reads the handbook: {seen}")
