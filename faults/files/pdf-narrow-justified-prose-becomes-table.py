"""A PDF has a narrow column of justified prose. Its wide spaces are taken for the gaps between a table's cells.
CONTROL=1 sets it ragged.
"""

import os
import textwrap

from lib import ROOT, Cluster, add, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
TEXT = (
    "The insurer shall indemnify the policyholder against accidental damage occurring during transportation, "
    "notwithstanding any contributory negligence, provided that written notification reaches the underwriters "
    "immediately afterwards and includes satisfactory documentary evidence."
)
WIDTH = 26
stream = "BT /F 10 Tf 12 TL 72 700 Td"
lines = textwrap.wrap(TEXT, WIDTH)
for line in lines:
    extra = 0 if CONTROL or line == lines[-1] else 6 * (WIDTH - len(line)) / max(line.count(" "), 1)
    stream += f" {extra:.2f} Tw ({line}) Tj T*"
stream += " ET"
write(
    "hb/a.pdf",
    "%PDF-1.4\n1 0 obj<</Type/Catalog/Pages 2 0 R>>endobj\n2 0 obj<</Type/Pages/Kids[3 0 R]/Count 1>>endobj\n"
    "3 0 obj<</Type/Page/Parent 2 0 R/MediaBox[0 0 595 842]/Contents 4 0 "
    "R/Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Courier>>>>>>>>endobj\n"
    f"4 0 obj<</Length {len(stream)}>>stream\n{stream}\nendstream endobj\ntrailer<</Root 1 0 R>>\n%%EOF\n",
)
say(c.cli("import", ROOT + "/hb").text)
c.perms(add("doc:hb/a.pdf", "viewer", "user:ana"))
text = " ".join(chunk["text"] for chunk in c.get("ana", "hb/a.pdf")["document"]["chunks"])
finish(text.split() != TEXT.split(), f"served: {text!r}")
