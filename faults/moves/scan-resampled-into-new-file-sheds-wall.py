"""Promise 9. A walled scan is replaced between two imports by a new file, from an OCR that changes its pixels, as by
straightening it. It is served without its wall. CONTROL=1 imports between the two steps.
"""

import json
import os
import random
import shutil

from lib import ROOT, Cluster, add, finish, port, say, write
from reports import lines, pdf

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def prose(seed, sentences=6):
    r = random.Random(seed)
    words = (" ".join("".join(r.choices("aeioubcdfglmnprst", k=7)) for _ in range(18)) for _ in range(sentences))
    return "".join(f"{w.capitalize()} {seed}.\n\n" for w in words)


def night(*flags):
    r = c.cli("import", "--folders", ROOT + "/share", *flags, check=False)
    say("import exits", r.returncode, "|", r.text)
    return r


def reads(user, id):
    return json.dumps(c.get(user, id).get("document", {}), ensure_ascii=False)


c = Cluster(port(23000), *SMALL)
PICTURE = f"q 270 0 0 12 70 717 cm BI /W 160 /H 1 /CS /G /BPC 1 /F /AHx ID {'aa' * 20}> EI Q\n"  # strokes, for letters
RESAMPLED = PICTURE.replace("aa>", "ab>")


def save(name, page):
    with open(write("share/" + name, ""), "wb") as f:
        f.write(pdf(page))


write("share/readme.md", prose("readme"))
save("scan0042.pdf", PICTURE)
night()
c.perms(add("folder:share", "viewer", "user:ana"), add("folder:share", "viewer", "user:ben"))
c.cli("grant", "doc:share/scan0042.pdf", "blocked", "user:ben", "--allow-unknown")
shutil.copy(ROOT + "/share/scan0042.pdf", ROOT + "/share/quill-report.pdf")
os.remove(ROOT + "/share/scan0042.pdf")
if CONTROL:
    night()
save("quill-report.pdf", RESAMPLED + "3 Tr " + lines("Mr Quill was treated for a heart condition in March."))
r = night()
assert "heart" in reads("ana", "share/quill-report.pdf")
served = c.sees("ben", "share/quill-report.pdf")
finish(served and "scan0042" not in r.text, f"the import exits {r.returncode}, and ben reads the report: {served}")
