"""Makes the files and mocks that several scripts need. Mocks listen on loopback only."""

import io
import os
import re
import sys
import zipfile

from lib import ROOT, Cluster, port, write

sys.dont_write_bytecode = True

BASE = port(32500)
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def small(*flags):
    return Cluster(BASE, *SMALL, *flags)


# ---- keyword search


# ---- files
W = 'xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"'
NS = W + (
    ' xmlns:r="http://schemas.openxmlformats.org/officeDocument/2006/relationships" '
    'xmlns:m="http://schemas.openxmlformats.org/officeDocument/2006/math"'
)
REL = "http://schemas.openxmlformats.org/officeDocument/2006/relationships/"


def run(t, props=""):
    return f'<w:r><w:rPr>{props}</w:rPr><w:t xml:space="preserve">{t}</w:t></w:r>'


def para(*parts, props=""):
    return f"<w:p><w:pPr>{props}</w:pPr>" + "".join(p if p.startswith("<") else run(p) for p in parts) + "</w:p>"


def docx(body, raw=(), **parts):
    """parts: numbering=, footnotes=, styles= (inner XML); raw: (id, type, name, bytes)"""
    out, rels = (
        io.BytesIO(),
        lambda each: (
            '<Relationships xmlns="http://schemas.openxmlformats.org/package/2006/relationships">'
            + "".join(f'<Relationship Id="{i}" Type="{REL}{k}" Target="{t}"/>' for i, k, t in each)
            + "</Relationships>"
        ),
    )
    kind = "application/vnd.openxmlformats-officedocument.wordprocessingml."
    with zipfile.ZipFile(out, "w") as z:
        z.writestr(
            "[Content_Types].xml",
            '<Types xmlns="http://schemas.openxmlformats.org/package/2006/content-types"><Default Extension="rels" '
            'ContentType="application/vnd.openxmlformats-package.relationships+xml"/><Default '
            'Extension="html" ContentType="text/html"/>'
            f'<Override PartName="/word/document.xml" ContentType="{kind}document.main+xml"/>'
            + "".join(f'<Override PartName="/word/{k}.xml" ContentType="{kind}{k}+xml"/>' for k in parts)
            + "</Types>",
        )
        z.writestr("_rels/.rels", rels([("r1", "officeDocument", "word/document.xml")]))
        z.writestr("word/document.xml", f"<w:document {NS}><w:body>{body}</w:body></w:document>")
        z.writestr("word/_rels/document.xml.rels", rels([(k, k, k + ".xml") for k in parts] + [r[:3] for r in raw]))
        for k, x in parts.items():
            z.writestr(f"word/{k}.xml", f"<w:{k} {NS}>{x}</w:{k}>")
        for r in raw:
            z.writestr("word/" + r[2], r[3])
    return out.getvalue()


def lines(*ls, x=72, y=720, size=11, lead=14):
    return (
        f"BT /F1 {size} Tf {lead} TL {x} {y} Td "
        + " ".join("({}) Tj T*".format(re.sub(r"([()\\])", r"\\\1", each)) for each in ls)
        + " ET\n"
    )


def stream(s, more=""):
    return f"<< {more} /Length {len(s)} >>\nstream\n{s}\nendstream"


def pdf(*pages, extra=(), page_more="", catalog_more=""):
    """Object 3 is the font; extra objects are numbered from 4."""
    first = 4 + len(extra)
    objs = [
        f"<< /Type /Catalog /Pages 2 0 R {catalog_more} >>",
        f"<< /Type /Pages /Count {len(pages)} /Kids ["
        + " ".join(f"{first + 2 * i} 0 R" for i in range(len(pages)))
        + "] >>",
        "<< /Type /Font /Subtype /Type1 /BaseFont /Helvetica /Encoding /WinAnsiEncoding >>",
        *extra,
    ]
    for i, p in enumerate(pages):
        objs += [
            (
                f"<< /Type /Page /Parent 2 0 R /MediaBox [0 0 612 792] /Resources << /Font << /F1 3 0 R >>"
                f" >> /Contents {first + 2 * i + 1} 0 R {page_more} >>"
            ),
            stream(p),
        ]
    out, at = b"%PDF-1.7\n", []
    for n, o in enumerate(objs, 1):
        at.append(len(out))
        out += f"{n} 0 obj\n{o}\nendobj\n".encode("cp1252")
    xref = f"xref\n0 {len(objs) + 1}\n0000000000 65535 f \n" + "".join(f"{a:010} 00000 n \n" for a in at)
    return out + (xref + f"trailer\n<< /Size {len(objs) + 1} /Root 1 0 R >>\nstartxref\n{len(out)}\n%%EOF\n").encode()


def imported(c, files, folder="in"):
    """Imports a folder that ana may see. Returns the command's result and each file's chunks."""
    for name, data in files.items():
        with open(write(f"{folder}/{name}", ""), "wb") as f:
            f.write(data if isinstance(data, bytes) else data.encode())
    rules = write(folder + ".csv", f"object,relation,subject\nfolder:{folder},viewer,user:ana\n")
    r = c.cli("import", "--folders", os.path.join(ROOT, folder), rules, check=False, timeout=400)
    return r, {
        n: [k.get("text", "") for k in c.get("ana", f"{folder}/{n}").get("document", {}).get("chunks", [])]
        for n in files
    }


def one(c, name, data):
    r, got = imported(c, {name: data})
    return "\n\n".join(
        got[name]
    ), r.returncode != 0 or name in r.text  # the text, and whether the import warned of the file


# ---- plain HTTP, SCIM


# ---- a mock embedding service


# ======== documents


# ======== keywords and filters


# ======== the embedding endpoint


# ======== SCIM


# ======== MCP
