"""A workbook of salaries is retracted. A mail that has it attached is imported, and the attachment is held back. The
next night a second mail has the same attachment, and every row is served, with no word from the import.

docs/files.md says that retracted text is held back in a new attachment (promise 9). importing.md excepts a trace of
under 40 letters that several files have, which is meant for stock phrases; here the only other file that has it is
the one in which it is held back. Cause: followTrace (internal/ingest/tree/text.go) follows a short trace only if
isSole, and counts keepers in which it is retracted. CONTROL=1 leaves out the first mail.
"""

import base64
import html
import io
import os
import zipfile

from lib import ROOT, Cluster, add, finish, port, write

CONTROL = os.environ.get("CONTROL")
c = Cluster(port(9300), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def load(name, data):
    """Puts one file into the folder, and imports that. Returns what the import said, and the text that Ana is served."""
    with open(write("in/" + name, ""), "wb") as f:
        f.write(data)
    said = c.cli("import", "--folders", ROOT + "/in", check=False).text.replace(ROOT, "")
    assert "Permissions" in said or name in said, said
    c.perms(add("folder:in", "viewer", "user:ana"))
    return said, "\n".join(x.get("text", "") for x in c.get("ana", "in/" + name).get("document", {}).get("chunks", []))


days = iter(range(3, 28))


def mail(body, kind="text/plain; charset=utf-8", more="", sender="Ana <ana@example.com>", date=None):
    date = date or f"{next(days)} Mar 2026 08:30:00 +0000"
    head = f"From: {sender}\nTo: ben@example.com\nSubject: Claim\nDate: {date}\nMIME-Version: 1.0\nContent-Type: {kind}\n{more}\n"
    return head.encode() + (body if isinstance(body, bytes) else body.encode())


def attached(note, headers, data):
    return mail(
        f"--b\nContent-Type: text/plain\n\n{note}\n--b\n{headers}\nContent-Transfer-Encoding: base64\n\n{base64.encodebytes(data).decode()}--b--\n",
        "multipart/mixed; boundary=b",
    )


R = "http://schemas.openxmlformats.org/officeDocument/2006/relationships"


def rels(*line):
    return (
        '<Relationships xmlns="http://schemas.openxmlformats.org/package/2006/relationships">'
        + "".join(f'<Relationship Id="{k}" Type="{R}/{k}" Target="{t}"/>' for k, t in line)
        + "</Relationships>"
    )


def pack(main, kind, parts):
    out = io.BytesIO()
    with zipfile.ZipFile(out, "w", zipfile.ZIP_DEFLATED) as z:
        z.writestr(
            "[Content_Types].xml",
            '<Types xmlns="http://schemas.openxmlformats.org/package/2006/content-types"><Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/>'
            f'<Default Extension="xml" ContentType="application/xml"/><Override PartName="/{main}" ContentType="application/vnd.openxmlformats-officedocument.{kind}.main+xml"/></Types>',
        )
        for name, text in {"_rels/.rels": rels(("officeDocument", main)), **parts}.items():
            z.writestr(name, text)
    return out.getvalue()


def xlsx(rows, format=0, after="", dxf="", name="Sheet1", font=0):
    """A cell is text, a number, or its own XML. Numbers have style 1: this format (a code or a built-in id), and this font (1 is struck)."""
    M = 'xmlns="http://schemas.openxmlformats.org/spreadsheetml/2006/main"'

    def cell(v):
        return (
            f'<c s="1"><v>{v}</v></c>'
            if not isinstance(v, str)
            else v
            if v.startswith("<c")
            else f'<c t="inlineStr"><is><t>{v}</t></is></c>'
        )

    data = "".join(
        f'<row r="{i}">'
        + "".join(cell(v).replace("<c", f'<c r="{chr(65 + j)}{i}"', 1) for j, v in enumerate(row))
        + "</row>"
        for i, row in enumerate(rows, 1)
    )
    own = (
        f'<numFmts><numFmt numFmtId="164" formatCode="{html.escape(format)}"/></numFmts>'
        if isinstance(format, str)
        else ""
    )
    return pack(
        "xl/workbook.xml",
        "spreadsheetml.sheet",
        {
            "xl/workbook.xml": f'<workbook {M} xmlns:r="{R}"><sheets><sheet name="{name}" sheetId="1" r:id="worksheet"/></sheets></workbook>',
            "xl/_rels/workbook.xml.rels": rels(("worksheet", "worksheets/sheet1.xml"), ("styles", "styles.xml")),
            "xl/styles.xml": f'<styleSheet {M}>{own}<fonts><font/><font><strike/></font></fonts><cellXfs><xf numFmtId="0" fontId="0"/>'
            f'<xf numFmtId="{164 if own else format}" fontId="{font}" applyNumberFormat="1"/></cellXfs><dxfs><dxf>{dxf}</dxf></dxfs></styleSheet>',
            "xl/worksheets/sheet1.xml": f"<worksheet {M}><sheetData>{data}</sheetData>{after}</worksheet>",
        },
    )


book = xlsx(
    [
        ["Name", "Reason", "Pay"],
        ["Rosamund Vance", "serious misconduct", 91234],
        ["Tobiah Oakeshott", "prolonged illness", 55555],
    ]
)
headers = 'Content-Type: application/octet-stream\nContent-Disposition: attachment; filename="leavers.xlsx"'
assert "Vance" in load("leavers.xlsx", book)[1]
c.cli("retract", "in/leavers.xlsx")
if not CONTROL:
    assert "Vance" not in load("1.eml", attached("Here is the list.", headers, book))[1]
said, text = load("2.eml", attached("Passing this on.", headers, book))
finish("Vance" in text, f"the second mail serves {text!r}")
