"""A folder has a PDF without text. The permissions are exported, and loaded again unchanged. When the PDF gains its
text, nobody sees it until picket lift. CONTROL=1 doesn't load the export.
"""

import os

from lib import ROOT, Cluster, add, finish, port, say, write
from reports import lines, pdf

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
NAME = "claims/a/letter.pdf"


def save(page):
    with open(write(NAME, ""), "wb") as f:
        f.write(pdf(page))
    say(c.cli("import", "--folders", ROOT + "/claims", check=False).text)


write("claims/a/note.md", "The roof was inspected on Monday.\n")
c.perms(add("folder:claims", "viewer", "user:ana"))
save("")
if not CONTROL:
    say(c.cli("import", write("permissions.csv", c.cli("export").stdout)).text)
save(lines("The insurer has accepted the claim for the roof."))
assert c.sees("ana", "claims/a/note.md")
hidden = not c.sees("ana", NAME)
finish(hidden, f"the letter is hidden from its folder's reader: {hidden}")
