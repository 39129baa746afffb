"""importing.md: a folder's walls go to a new folder that takes most of its files. A walled claim has a draft and two
photos, which another claim has too. It gets a wholly new name on the day that the report replaces the draft. Ana reads
the report. CONTROL=1 gives the other claim other photos.
"""

import os

from lib import ROOT, Cluster, add, finish, port, say, write

c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def night():
    say(c.cli("import", "--folders", ROOT + "/files").text)


for n in range(2):
    write(f"files/smith/{n}.jpg", f"photo {n}")
    write(f"files/jones/{n}.jpg", f"another photo {n}" if os.environ.get("CONTROL") else f"photo {n}")
write("files/jones/note.md", "Complain within six months of the letter.")
draft = write("files/smith/draft.md", "The adjuster has yet to visit the premises.")
night()
c.perms(*[add("folder:files", "viewer", user) for user in ("user:ana", "user:ben")])
c.perms(add("folder:files/smith", "blocked", "user:ana"))
assert not c.sees("ana", "files/smith/draft.md")
os.remove(draft)
write("files/smith/report.md", "Counsel advises settling for two million.")
os.rename(ROOT + "/files/smith", ROOT + "/files/case-17")
night()
assert c.sees("ben", "files/case-17/report.md")
seen = c.sees("ana", "files/case-17/report.md")
finish(seen, f"ana reads the walled claim's report: {seen}")
