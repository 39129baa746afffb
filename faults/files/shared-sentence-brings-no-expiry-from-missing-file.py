"""A letter that has expired vanishes from its folder. A night later it comes back elsewhere under another name,
rewritten but for a sentence that three other files serve, such as a footer. It is served, without the expiry. So it
goes for a whole retraction, and between messages for a wall.

Promise 9: a new file with a sentence of a missing one gets its restrictions. Cause: tree/forms.go, goesByForms, lets
such a sentence count in full only in the import that sees the file go. CONTROL=1 has both changes in one import.
"""

import os

from lib import ROOT, Cluster, add, finish, port, write

FOOTER = "\n\nLarkmoor Mutual is authorised and regulated by the Financial Conduct Authority.\n"
c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def load() -> None:
    c.cli("import", "--folders", ROOT + "/files")


c.perms(add("folder:files", "viewer", "user:ana"))
for n in range(3):
    write(f"files/letters/{n}.txt", f"The premium of policy {7000 + n} is now {300 + n} pounds a year." + FOOTER)
write("files/drafts/offer.txt", "We offer Mr Dunwoody 41,000 pounds in settlement." + FOOTER)
load()
c.cli("expire", "files/drafts/offer.txt", "--at", "2020-01-01T00:00:00Z")
os.rename(ROOT + "/files/drafts/offer.txt", ROOT + "/offer.txt")
if not os.environ.get("CONTROL"):
    load()
write("files/letters/dunwoody.txt", "We offer Mr Dunwoody 43,000 pounds in settlement." + FOOTER)
load()
assert c.sees("ana", "files/letters/0.txt")
finish(c.sees("ana", "files/letters/dunwoody.txt"), f"ana finds {c.texts('ana', 'Dunwoody')}")
