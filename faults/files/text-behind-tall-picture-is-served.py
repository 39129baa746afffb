"""I7. A name is served, with no warning, from behind a picture 40 points tall in Word, and from under a black HTML box
that lies elsewhere in the tree. CONTROL=1 makes the picture a strip, and the box a sibling.
"""

import os

from lib import finish
from reports import docx, imported, para, small

CONTROL = os.environ.get("CONTROL")
PICTURE = f"""<w:r><w:drawing><wp:anchor behindDoc="0"
    xmlns:wp="http://schemas.openxmlformats.org/drawingml/2006/wordprocessingDrawing"
    xmlns:a="http://schemas.openxmlformats.org/drawingml/2006/main" xmlns:pic="http://schemas.openxmlformats.org/drawingml/2006/picture">
    <wp:positionH relativeFrom="column"><wp:posOffset>0</wp:posOffset></wp:positionH>
    <wp:positionV relativeFrom="paragraph"><wp:posOffset>0</wp:posOffset></wp:positionV>
    <wp:extent cx="{400 * 12700}" cy="{(16 if CONTROL else 40) * 12700}"/><wp:wrapNone/>
    <a:graphic><a:graphicData><pic:pic><pic:blipFill><a:blip/></pic:blipFill></pic:pic></a:graphicData></a:graphic></wp:anchor></w:drawing></w:r>"""
BOX = "<div style='position:absolute;top:0;left:0;width:400px;height:60px;background:black'></div>"
near, far = (BOX, "") if CONTROL else ("", BOX)
r, got = imported(
    small(),
    {
        "tall.docx": docx(para("The claim was paid.") + para(PICTURE, "Hollis")),
        "far.html": (
            f"<!doctype html><main><p>Hollis</p>{near}</main><footer>{far}{far}</footer><p "
            f"style='margin-top:200px'>The claim was paid."
        ),
    },
)
assert all(got.values()), r.text
leaks = [name for name, chunks in got.items() if "Hollis" in " ".join(chunks) and name not in r.text]
finish(leaks, f"the name is served with no warning from {leaks}")
