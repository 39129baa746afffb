"""A PDF spaces out the letters of "THE RAPID", with a gap between the words that is only a third wider. It is served
as "THERAPID". CONTROL=1 has a gap three times as wide as the letters'.
"""

import os

from lib import ROOT, Cluster, add, finish, port, write

c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
gap = " -900 " if os.environ.get("CONTROL") else " -400 "
heading = gap.join(" -300 ".join(f"({letter})" for letter in word) for word in ("THE", "RAPID"))
stream = (
    f"BT /F 11 Tf 72 700 Td [{heading}] TJ ET\n"
    "BT /F 11 Tf 72 600 Td (We do not pay for any loss that comes of a flood or of a storm.) Tj ET"
)
write(
    "hb/a.pdf",
    "%PDF-1.4\n1 0 obj<</Type/Catalog/Pages 2 0 R>>endobj\n2 0 obj<</Type/Pages/Kids[3 0 R]/Count 1>>endobj\n"
    "3 0 obj<</Type/Page/Parent 2 0 R/MediaBox[0 0 595 842]/Contents 4 0 "
    "R/Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>>>>>endobj\n"
    f"4 0 obj<</Length {len(stream)}>>stream\n{stream}\nendstream endobj\ntrailer<</Root 1 0 R>>\n%%EOF\n",
)
c.cli("import", ROOT + "/hb")
c.perms(add("doc:hb/a.pdf", "viewer", "user:ana"))
text = c.get("ana", "hb/a.pdf")["document"]["chunks"][0]["text"]
finish("THERAPID" in text, f"served: {text!r}")
