"""I18. A scan has a viewer of its own. The cluster's export is loaded again, and the scan then gains text. Its folder's
readers never get it. CONTROL=1 gives the scan no viewer.
"""

import os

from lib import ROOT, Cluster, add, finish, port, say, write
from reports import SMALL, lines, pdf

SCAN = "q 270 0 0 12 70 517 cm BI /W 384 /H 1 /CS /G /BPC 1 /F /AHx ID " + "aa" * 40 + "0123456789abcdef> EI Q\n"
c = Cluster(port(23000), *SMALL)


def load(page):
    with open(ROOT + "/share/report.pdf", "wb") as f:
        f.write(pdf(page))
    say(c.cli("import", "--folders", ROOT + "/share", check=False).text)


write("share/letter.md", "Mr Quill wrote to us on Monday about his fall at the station.\n")
load(SCAN)
c.perms(add("folder:share", "viewer", "user:ana"))
if not os.environ.get("CONTROL"):
    c.perms(add("doc:share/report.pdf", "viewer", "user:expert"))
say(c.cli("import", write("export.csv", c.cli("export").stdout)).text)
load(SCAN + lines("The roof of the barn leaked in March."))
assert c.sees("ana", "share/letter.md")
reads = c.sees("ana", "share/report.pdf")
finish(not reads, f"the folder's reader gets the scan once it has text: {reads}")
