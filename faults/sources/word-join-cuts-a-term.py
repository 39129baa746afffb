"""A tracked change deletes a paragraph's end within a term. Word shows one term, and Picket serves two: a minus sign
becomes a dash, UNINSURED becomes UN INSURED, and a search misses the policy AB12.

Promise: I7. Cause: extract/builder.go cutTerm adds a space wherever a sentence might begin. CONTROL=1 has accepted the
change.
"""

import os
import zipfile

from lib import ROOT, Cluster, add, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
NS = 'xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"'
CUTS = [("The balance is -", "500 pounds."), ("THE LOSS IS UN", "INSURED."), ("See policy AB", "12 for this.")]


def paragraph(text: str, mark: str = "") -> str:
    return f"<w:p><w:pPr><w:rPr>{mark}</w:rPr></w:pPr><w:r><w:t>{text}</w:t></w:r></w:p>"


body = "".join(
    paragraph(a + b) if os.environ.get("CONTROL") else paragraph(a, '<w:del w:id="1" w:author="Ana"/>') + paragraph(b)
    for a, b in CUTS
)
with zipfile.ZipFile(write("claims/a.docx", ""), "w") as file:
    file.writestr("word/document.xml", f"<w:document {NS}><w:body>{body}</w:body></w:document>")
c.cli("import", "--folders", ROOT + "/claims")
c.perms(add("folder:claims", "viewer", "user:ana"))
served = " ".join(chunk["text"] for chunk in c.get("ana", "claims/a.docx")["document"]["chunks"])
finish(any(a + b not in served for a, b in CUTS), f"served: {served!r}")
