"""A PDF spaces out a short word's letters with gaps as wide as a space. It is served as "N O T", and a search
for the word misses it. CONTROL=1 has no gaps.
"""

import os

from lib import ROOT, Cluster, add, finish, port, write

c = Cluster(port(11000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
gap = " 0 " if os.environ.get("CONTROL") else " -300 "
stream = "BT /F 11 Tf 72 700 Td [" + gap.join(f"({each})" for each in "NOT") + " -900 (covered are floods.)] TJ ET"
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
finish("NOT" not in text, f"served: {text!r}")
