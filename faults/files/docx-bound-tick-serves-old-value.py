"""I7. A Word file's tick and date are bound to data that a document system has changed. Readers see the new values.
Picket serves the old ones, without a warning. With CONTROL=1 they are plain text controls.
"""

import io
import os
import zipfile

from lib import Cluster, finish, port
from reports import REL, docx, one, para, run

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
STORE = "{11111111-2222-3333-4444-555555555555}"
SCHEMAS = "http://schemas.openxmlformats.org/officeDocument/2006/"
TICK = '<x:checkbox xmlns:x="http://schemas.microsoft.com/office/word/2010/wordml"><x:checked x:val="1"/></x:checkbox>'
DATE = '<w:date w:fullDate="2031-06-30T00:00:00Z"><w:dateFormat w:val="yyyy-MM-dd"/></w:date>'


def control(name, kind, shown):
    bound = f'<w:dataBinding w:xpath="/claim[1]/{name}[1]" w:storeItemID="{STORE}"/>{"<w:text/>" if CONTROL else kind}'
    return f"<w:sdt><w:sdtPr>{bound}</w:sdtPr><w:sdtContent>{run(shown)}</w:sdtContent></w:sdt>"


body = para("Flood is covered: ", control("flood", TICK, "☒"))
body += para("The cover ends on ", control("ends", DATE, "2031-06-30")) + para("Keep this schedule.")
data = b"<claim><flood>false</flood><ends>2026-01-31T00:00:00Z</ends></claim>"
file = io.BytesIO(docx(body, raw=[("c", "customXml", "../customXml/item1.xml", data)]))
with zipfile.ZipFile(file, "a") as z:
    z.writestr("customXml/item1.xml", data)
    z.writestr("customXml/itemProps1.xml", f'<ds:datastoreItem ds:itemID="{STORE}" xmlns:ds="{SCHEMAS}customXml"/>')
    z.writestr(
        "customXml/_rels/item1.xml.rels",
        '<Relationships xmlns="http://schemas.openxmlformats.org/package/2006/relationships">'
        f'<Relationship Id="p" Type="{REL}customXmlProps" Target="itemProps1.xml"/></Relationships>',
    )
text, warned = one(Cluster(port(23000), *SMALL), "schedule.docx", file.getvalue())
finish(("☒" in text or "2031" in text) and not warned, f"served {text!r}; warned: {warned}")
