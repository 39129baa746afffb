"""A file moves to a folder that only legal is granted. A restore puts it back at its old place too, and it is served
there. CONTROL=1 restores nothing.
"""

import os

from lib import ROOT, Cluster, add, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
TEXT = "Counsel advises that we settle the Quillon claim.\n\nThe hearing is listed for the spring of next year.\n"


def load():
    say(c.cli("import", "--folders", ROOT + "/open", ROOT + "/legal", check=False).text)


write("open/stays.md", "The canteen opens at noon on every working day.\n")
write("legal/stays.md", "This note is privileged and was written for the legal department.\n")
c.perms(add("folder:open", "viewer", "user:ana"), add("folder:legal", "viewer", "user:ben"))
path = write("open/memo.md", TEXT)
load()
os.rename(path, ROOT + "/legal/memo.md")
load()
if not CONTROL:
    os.utime(write("open/memo.md", TEXT), (1_700_000_000,) * 2)
load()
seen = c.sees("ana", "open/memo.md")
finish(seen, f"ana reads the memo: {seen}")
