"""Every case folder is made from a template with a logo and a blank workbook. Case smith was put under its team's
folder by hand. On one day it is archived (deleted), and the unrelated case jones is opened. Likewise a blank form
without text is deleted, and on a later night the same blank is saved elsewhere and then filled in. No fault is needed.
CONTROL=1 gives the new files other bytes.
"""

import json
import os
import shutil

from lib import ROOT, Cluster, add, finish, say, write

CONTROL = os.environ.get("CONTROL")


def mk(*flags, name="c", base=12600, replicas="1"):
    c = Cluster(
        base,
        "--shards",
        "1",
        "--replicas",
        replicas,
        "--store-replicas",
        "1",
        "--gateways",
        "1",
        *flags,
        start=False,
        name=name,
    )
    config = json.load(open(c.dir + "/cluster.json"))
    config.setdefault("settings", {})["staging_epoch"] = "1s"
    json.dump(config, open(c.dir + "/cluster.json", "w"))
    c.start(*c.nodes)
    c.healthy()
    return c


def para(word):
    return (
        f"The {word} matter concerns a claimant whose {word} records are confidential, and were examined "
        f"by the {word} committee before the settlement was agreed."
    )


def file(name, *words, f=para):
    return write("files/" + name, "\n\n".join(map(f, words)) + "\n")


def run(c, *a):
    r = c.cli(*a, check=False)
    say("$", *a, "->", r.returncode, "\n   " + r.text.replace("\n", "\n   ")[:1800])
    return r


def imp(c, *a):
    return run(c, "import", "--folders", ROOT + "/files", *a)


def shown(c, user, *words):
    t = c.perms(add("doc:x", "viewer", "user:x"))["token"]
    return {
        w: [
            r["document_id"] if "document_id" in r else r["documentId"]
            for r in c.search(user, w, t, wait=True).get("results", [])
            if w + " " in r["text"]
        ]
        for w in words
    }


def scan(name, seed=None):
    p = write("files/" + name, "")
    open(p, "wb").write(pdf(None, seed or name))
    return p


def pdf(text, seed=""):
    s = (f"BT /F1 9 Tf 20 700 Td ({text}) Tj ET" if text else "q 600 0 0 780 0 0 cm /Im Do Q").encode()
    px = (seed * 64).encode()[:64].ljust(64, b"x")
    o = [
        b"<</Type/Catalog/Pages 2 0 R>>",
        b"<</Type/Pages/Kids[3 0 R]/Count 1>>",
        b"<</Type/Page/Parent 2 0 R/MediaBox[0 0 900 792]/Contents 4 0 R/Resources<</Font<</F1 5 0 R>>"
        b"/XObject<</Im 6 0 R>>>>>>",
        b"<</Length %d>>\nstream\n%s\nendstream" % (len(s), s),
        b"<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>",
        b"<</Type/XObject/Subtype/Image/Width 8/Height 8/ColorSpace/DeviceGray/BitsPerComponent 8/Length 64>>\nstream\n"
        + px
        + b"\nendstream",
    ]
    out = b"%PDF-1.4\n"
    off = []
    for i, x in enumerate(o):
        off.append(len(out))
        out += b"%d 0 obj\n%s\nendobj\n" % (i + 1, x)
    return (
        out
        + b"xref\n0 7\n0000000000 65535 f \n"
        + b"".join(b"%010d 00000 n \n" % x for x in off)
        + b"trailer\n<</Size 7/Root 1 0 R>>\nstartxref\n%d\n%%%%EOF\n" % len(out)
    )


def ocr(name, word):
    p = write("files/" + name, "")
    open(p, "wb").write(pdf(para(word)))


def prose(seed):
    import random

    r = random.Random(seed)
    return " ".join(
        f"{seed.title()} "
        + " ".join("".join(r.choices("bcdfglmnprst")[0] + r.choice("aeiou") for _ in range(3)) for _ in range(9))
        + f" {seed} ends."
        for _ in range(3)
    )


def rm(name):
    os.remove(ROOT + "/files/" + name)


c = mk()
other = "2" if CONTROL else ""


def case(name, word, salt=""):
    file(f"cases/{name}/{word}.md", word, f=prose)
    write(f"files/cases/{name}/logo.png", "the firm's logo" + salt)
    write(f"files/cases/{name}/costs.xlsx", "a blank workbook" + salt)


case("smith", "amber")
case("other", "opal")
scan("hr/form.pdf", "blank")
imp(c)
c.perms(add("folder:files", "viewer", "user:ana"), add("folder:smith-team", "viewer", "user:ben"))
for o in ("folder:files/cases/smith", "doc:files/hr/form.pdf"):
    c.cli("grant", o, "parent", "folder:smith-team")
shutil.rmtree(ROOT + "/files/cases/smith")
case("jones", "zircon", other)
rm("hr/form.pdf")
imp(c)
scan("board/dismissal.pdf", "blank" + other)
imp(c)
ocr("board/dismissal.pdf", "topaz")
imp(c)
ana, ben = (sum(shown(c, u, "zircon", "topaz").values(), []) for u in ("ana", "ben"))
finish(ben or len(ana) != 2, f"ben, of smith's team alone, reads {ben}; ana, who may read the whole share, reads {ana}")
