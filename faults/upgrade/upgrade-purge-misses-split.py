"""Promise 11, H6. Under 0.1.2 (PREVIOUS) a part of claims.md becomes quill.md. After the upgrade a purge of quill.md
says "erased" and asks nothing, but a kept version of claims.md has all of its text. CONTROL=1 upgrades first.
"""

import os
import random

import lib
from lib import PICKET, ROOT, Cluster, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def upgrade():
    c.stop(*c.nodes)
    lib.PICKET = NEW
    c.start(*c.nodes)
    c.healthy()


def prose(seed, sentences=6):
    r = random.Random(seed)
    words = (" ".join("".join(r.choices("aeioubcdfglmnprst", k=7)) for _ in range(18)) for _ in range(sentences))
    return "".join(f"{w.capitalize()} {seed}.\n\n" for w in words)


def night(*flags):
    r = c.cli("import", "--folders", ROOT + "/share", *flags, check=False)
    say("import exits", r.returncode, "|", r.text)
    return r


NEW, lib.PICKET = PICKET, os.environ["PREVIOUS"]
c = Cluster(port(23000), *SMALL, "--keep-superseded", "720h")
if CONTROL:
    upgrade()
write("share/claims.md", prose("archer") + prose("injury"))
night()
write("share/claims.md", prose("archer"))
write("share/quill.md", prose("injury"))
night()
if not CONTROL:
    upgrade()
r = c.cli("purge", "share/quill.md", check=False)
say(r.text)
kept = "injury" in c.cli("audit", "kept", "share/claims.md", "--version", "1", check=False).text
finish(kept and not r.returncode, f"the purge exits {r.returncode}, and the text can be read: {kept}")
