"""Two folders and a scan are walled off long before. One night's import renames them. The permission store's only
replica then comes back with yesterday's disk. The operator repeats every wall ever given and the import, before and
after release. Later a file is added to the folder and the scans get OCR. CONTROL=1 restarts the store with its own
disk.
"""

import json
import os
import shutil
import time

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


def mv(a, b):
    os.makedirs(os.path.dirname(ROOT + "/files/" + b), exist_ok=True)
    os.rename(ROOT + "/files/" + a, ROOT + "/files/" + b)


def snap(c, n):
    c.stop(n)
    shutil.copytree(c.data(n), ROOT + "/y-" + n)
    c.start(n)
    c.healthy()


def back(c, n):
    c.kill(n)
    if not CONTROL:
        c.wipe(n)
        shutil.copytree(ROOT + "/y-" + n, c.data(n))
    c.start(n)
    c.cli("status", "--wait", "5s", check=False)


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


c = mk()
file("dispute/a.md", "amber", "basalt")
file("open.md", "garnet")
scan("s.pdf")
scan("scans/t.pdf")
imp(c)
c.perms(add("folder:files", "viewer", "user:ben"), add("folder:files", "viewer", "user:ana"))


def walls():
    for o in ("folder:files/dispute", "doc:files/s.pdf", "folder:files/scans"):
        c.cli("grant", o, "blocked", "user:ben")


walls()
snap(c, "permissions-0")
mv("dispute", "dispute-2027")
mv("s.pdf", "s2.pdf")
mv("scans", "scans2")
imp(c)
time.sleep(1.5)
back(c, "permissions-0")
walls()
imp(c)
run(c, "release")
c.healthy()
imp(c)
walls()
file("dispute-2027/new.md", "cobalt")
ocr("s2.pdf", "zircon")
ocr("scans2/t.pdf", "topaz")
imp(c)
W = ("amber", "cobalt", "zircon", "topaz")
assert all(shown(c, "ana", *W).values())
leaked = [ids for ids in shown(c, "ben", *W).values() if ids]
finish(leaked, f"ben, who is walled off, reads {leaked}")
