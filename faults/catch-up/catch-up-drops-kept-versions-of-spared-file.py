"""O9; docs/audit.md (--spare). a.md is renamed b.md, and another file is saved over that. After the backup b.md is
edited three times. In the restored cluster a.md is purged with --spare b.md. catch-up then recovers none of b.md's
later kept versions, and exits with 0. CONTROL=1 purges after the catch-up.
"""

import os
import random
import time

from lib import ROOT, Cluster, finish, port, say, write

small = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1", "--keep-superseded", "720h")
rand = random.Random(1)


def text():
    return "".join(
        " ".join(
            " ".join("".join(rand.choices("aeioubcdfglmnprst", k=6)) for _ in range(9)).capitalize() + "."
            for _ in range(3)
        )
        + "\n\n"
        for _ in range(4)
    )


def load():
    a.cli("import", "--folders", ROOT + "/s")


def kept(c):
    return [
        v
        for v in range(2, 5)
        if "code" not in c.call("RetentionService/ReadKept", {"document_id": "s/b.md", "version": v}, check=False)
    ]


a = Cluster(port(12000), *small, name="a")
write("s/z.md", text())
write("s/a.md", text())
load()
os.rename(ROOT + "/s/a.md", ROOT + "/s/b.md")
load()
write("s/b.md", text())
load()
a.cli("backup", ROOT + "/backup")
for _ in range(3):
    write("s/b.md", text())
    load()
time.sleep(2)
before = kept(a)
a.stop(*a.nodes)
b = Cluster(port(12000) + 20, *small, name="b")
b.cli("restore", ROOT + "/backup")
b.cli("release")
b.healthy()
if not os.environ.get("CONTROL"):
    say(b.cli("purge", "s/a.md", "--spare", "s/b.md").text)
r = b.cli("catch-up", a.dir + "/data", check=False)
say(r.text)
time.sleep(3)
if os.environ.get("CONTROL"):
    b.cli("purge", "s/a.md", "--spare", "s/b.md")
finish(
    kept(b) != before,
    f"catch-up exits {r.returncode}; kept versions of the spared file: {before} in the old cluster, {kept(b)} here",
)
