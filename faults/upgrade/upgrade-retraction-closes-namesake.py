"""B9, "a restriction reaches its file, and no other". Under bf3c720 quill.md is renamed to scan.md, which is deleted,
and an unrelated file takes the name. After the upgrade, retracting quill.md retracts that file. With CONTROL=1 the
upgrade comes first.
"""

import os
import random

import lib
from lib import PICKET, ROOT, Cluster, finish, port, say, write

NEW, lib.PICKET = PICKET, os.environ["PREVIOUS"]
CONTROL = os.environ.get("CONTROL")
rand = random.Random(1)
c = Cluster(
    port(36100),
    "--shards",
    "1",
    "--replicas",
    "1",
    "--store-replicas",
    "1",
    "--gateways",
    "1",
    "--keep-superseded",
    "720h",
)


def text(n=4):
    return "".join(
        " ".join(
            " ".join("".join(rand.choices("aeioubcdfglmnprst", k=6)) for _ in range(9)).capitalize() + "."
            for _ in range(3)
        )
        + "\n\n"
        for _ in range(n)
    )


def load(root="share", *more):
    r = c.cli("import", "--folders", f"{ROOT}/{root}", *more, check=False)
    say("import exits", r.returncode, "|", r.text[:700])
    return r


def upgrade():
    c.stop(*c.nodes)
    lib.PICKET = NEW
    c.start(*c.nodes)
    c.healthy()


rows = write("rows.csv", "object,relation,subject\nfolder:share,viewer,user:ana\n")

if CONTROL:
    upgrade()
write("share/readme.md", text())
path = write("share/quill.md", text())
load("share", rows)
os.rename(path, ROOT + "/share/scan.md")
load()
os.remove(ROOT + "/share/scan.md")
load()
write("share/scan.md", text())
load()
if not CONTROL:
    upgrade()
assert c.sees("ana", "share/scan.md")
say(c.cli("retract", "share/quill.md", check=False).text)
load()
finish(not c.sees("ana", "share/scan.md"), f"the unrelated file is served: {c.sees('ana', 'share/scan.md')}")
