"""Word's boxes that lie wholly off the page are served without a warning, unless they are placed from the page.

Cause: isOff (ingest/extract/wordcover.go) takes a column to begin anywhere up to the far edge, and adds no margin on
the right. CONTROL=1 measures from the page.
"""

import os
import zipfile

from lib import ROOT, Cluster, add, finish, port, say, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
NS = 'xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main" xmlns:v="urn:schemas-microsoft-com:vml"'
BOXES = {"Left of the column.": (-400, "text"), "Right of the margin.": (550, "margin")}
body = "<w:p><w:r><w:t>The hull is covered.</w:t></w:r></w:p>"
for text, (left, origin) in BOXES.items():
    if os.environ.get("CONTROL"):
        left, origin = left + 72, "page"
    style = f"position:absolute;margin-left:{left}pt;width:100pt;height:50pt;mso-position-horizontal-relative:{origin}"
    box = f"<v:textbox><w:txbxContent><w:p><w:r><w:t>{text}</w:t></w:r></w:p></w:txbxContent></v:textbox>"
    body += f'<w:p><w:r><w:pict><v:shape filled="f" style="{style}">{box}</v:shape></w:pict></w:r></w:p>'
body += '<w:sectPr><w:pgSz w:w="12240" w:h="15840"/>'
body += '<w:pgMar w:top="1440" w:bottom="1440" w:left="1440" w:right="1440"/></w:sectPr>'
with zipfile.ZipFile(write("claims/a.docx", ""), "w") as file:
    file.writestr("word/document.xml", f"<w:document {NS}><w:body>{body}</w:body></w:document>")
say(c.cli("import", "--folders", ROOT + "/claims").text)
c.perms(add("folder:claims", "viewer", "user:ana"))
assert c.sees("ana", "claims/a.docx")
served = [text for text in BOXES if text in str(c.get("ana", "claims/a.docx"))]
finish(served, f"served: {served}")
