"""Promise 9, B1. Under 0.1.2 (PREVIOUS) quill.md is renamed to inbox.md, half of which goes into claims.md.
Another file then goes the same way. After the upgrade, retracting quill.md succeeds, and that half is served on.
CONTROL=1 has no second file.
"""

import json
import os
import random

import lib
from lib import PICKET, ROOT, Cluster, add, finish, port, say, write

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


def reads(user, id):
    return json.dumps(c.get(user, id).get("document", {}), ensure_ascii=False)


NEW, lib.PICKET = PICKET, os.environ["PREVIOUS"]
c = Cluster(port(23000), *SMALL)
write("share/readme.md", prose("readme"))
write("share/claims.md", prose("claims"))
quill, inbox = write("share/quill.md", prose("injury") + prose("payment")), ROOT + "/share/inbox.md"
night()
c.perms(add("folder:share", "viewer", "user:ana"))
os.rename(quill, inbox)
night()
os.remove(inbox)
write("share/money.md", prose("payment"))
write("share/claims.md", prose("claims") + prose("injury"))
night()
if not CONTROL:
    write("share/inbox.md", prose("archer"))
    night()
    os.remove(inbox)
    write("share/claims.md", prose("claims") + prose("injury") + prose("archer"))
    night()
upgrade()
assert "injury" in reads("ana", "share/claims.md")
r = c.cli("retract", "share/quill.md", check=False)
say(r.text)
served = "injury" in reads("ana", "share/claims.md")
finish(served and not r.returncode, f"the retraction exits {r.returncode}, and its text is served: {served}")
