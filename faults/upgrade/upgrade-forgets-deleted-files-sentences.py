"""I11. Under bf3c720 a long walled file is deleted. After the upgrade, ten of its paragraphs are pasted into ten open
files. Most get no wall.

With CONTROL=1 the upgrade comes before the deletion.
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

secrets, hosts = [text(1) for _ in range(10)], [text() for _ in range(10)]
path = write("share/advice.md", text(100) + "".join(secrets))
for i in range(10):
    write(f"share/open-{i}.md", hosts[i])
load("share", rows)
c.cli("grant", "doc:share/advice.md", "blocked", "user:ana")
if CONTROL:
    upgrade()
os.remove(path)
load()
if not CONTROL:
    upgrade()
for i in range(10):
    write(f"share/open-{i}.md", hosts[i] + secrets[i])
assert load().returncode == 0
seen = [i for i in range(10) if c.sees("ana", f"share/open-{i}.md")]
finish(seen, f"ana reads the walled text in the files {seen}")
