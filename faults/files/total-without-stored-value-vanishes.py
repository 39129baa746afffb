"""A program has written a workbook with a formula and no stored result. Spreadsheets show "Total | 300". Only "Total"
is served, with no gap and no warning.

importing.md: what can't be read for sure is left out, "and a warning names the file". Cause: readLayout
(extract/workbooksight.go) doesn't notice an <f> without a value. CONTROL=1 stores the result.
"""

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


said, text = load(
    "costs.xlsx",
    xlsx([["Roof", 100], ["Wall", 200], ["Total", f"<c><f>SUM(B1:B2)</f><v>{'300' if CONTROL else ''}</v></c>"]]),
)
finish("300" not in text and "costs.xlsx" not in said, f"served {text!r}; {said!r}")
