"""A remark is parked beside a slide, and is grouped with a shape on it. The show doesn't have it, but it is served.

docs/files.md leaves out struck text and shapes beside the slide. Cause: readRun and liesBeside (extract/slides.go)
look only at a run's and a top shape's own properties, and not at list styles, layouts or a group's coordinates.
CONTROL=1 leaves the shapes ungrouped.
"""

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


def run(text, more="", inner=""):
    return f"<a:r><a:rPr {more}>{inner}</a:rPr><a:t>{text}</a:t></a:r>"


def box(*paragraphs, x=500000, role="", style=""):
    place = "" if x is None else f'<a:xfrm><a:off x="{x}" y="500000"/><a:ext cx="4000000" cy="900000"/></a:xfrm>'
    return (
        f'<p:sp><p:nvSpPr><p:cNvPr id="2" name="t"/><p:cNvSpPr/><p:nvPr>{role}</p:nvPr></p:nvSpPr><p:spPr>{place}</p:spPr><p:txBody><a:bodyPr/><a:lstStyle>{style}</a:lstStyle>'
        + "".join(f"<a:p>{p}</a:p>" for p in paragraphs)
        + "</p:txBody></p:sp>"
    )


def pptx(shapes, layout=""):
    NS = f'xmlns:a="http://schemas.openxmlformats.org/drawingml/2006/main" xmlns:p="http://schemas.openxmlformats.org/presentationml/2006/main" xmlns:r="{R}"'
    return pack(
        "ppt/presentation.xml",
        "presentationml.presentation",
        {
            "ppt/presentation.xml": f'<p:presentation {NS}><p:sldIdLst><p:sldId id="256" r:id="slide"/></p:sldIdLst><p:sldSz cx="9144000" cy="6858000"/></p:presentation>',
            "ppt/_rels/presentation.xml.rels": rels(("slide", "slides/slide1.xml")),
            "ppt/slides/_rels/slide1.xml.rels": rels(("slideLayout", "../slideLayouts/slideLayout1.xml")),
            "ppt/slides/slide1.xml": f"<p:sld {NS}><p:cSld><p:spTree>{shapes}</p:spTree></p:cSld></p:sld>",
            "ppt/slideLayouts/slideLayout1.xml": f"<p:sldLayout {NS}><p:cSld><p:spTree>{layout}</p:spTree></p:cSld></p:sldLayout>",
        },
    )


shapes = box(run("Our offer")) + box(run("We would go as high as nine million"), x=10000000)
place = '<a:off x="500000" y="500000"/><a:ext cx="13500000" cy="900000"/><a:chOff x="500000" y="500000"/><a:chExt cx="13500000" cy="900000"/>'
group = f'<p:grpSp><p:nvGrpSpPr><p:cNvPr id="9" name="g"/><p:cNvGrpSpPr/><p:nvPr/></p:nvGrpSpPr><p:grpSpPr><a:xfrm>{place}</a:xfrm></p:grpSpPr>{shapes}</p:grpSp>'
said, text = load("offer.pptx", pptx(shapes if CONTROL else group))
finish("nine million" in text, f"served {text!r}")
