"""Promise 9. A file is retracted and deleted under 0.1.0 (FIRST), and a backup is restored. Some imports later, its
folder gains an unrelated file with as many paragraphs, which is retracted. CONTROL=1 gives that one more paragraph.
"""

import os
import random

import lib
from lib import PICKET, ROOT, Cluster, add, finish, port, say, write
from reports import SMALL

CONTROL = bool(os.environ.get("CONTROL"))
FIRST = os.environ["FIRST"]


def prose(seed, paragraphs):
    r = random.Random(seed)
    words = (" ".join("".join(r.choices("aeioubcdfglmnprst", k=7)) for _ in range(18)) for _ in range(paragraphs))
    return "".join(f"{w.capitalize()} {seed}.\n\n" for w in words)


def night(c):
    r = c.cli("import", "--folders", ROOT + "/share", check=False)
    say("import exits", r.returncode, "|", r.text)
    return r


lib.PICKET = FIRST
old = Cluster(port(23000), *SMALL, name="old")
write("share/advice.md", prose("advice", 4))
write("share/handbook.md", prose("handbook", 4))
night(old)
old.perms(add("folder:share", "viewer", "user:ana"))
old.cli("retract", "share/advice.md")
os.remove(ROOT + "/share/advice.md")
old.cli("backup", ROOT + "/backup")
old.stop(*old.nodes)

lib.PICKET = PICKET
c = Cluster(port(23000) + 100, *SMALL)
c.cli("restore", ROOT + "/backup")
c.cli("release", "--accept-gap")
night(c)
assert not c.sees("ana", "share/advice.md") and c.sees("ana", "share/handbook.md")
night(c)
write("share/menu.md", prose("menu", 4 + CONTROL))
r = night(c)
served = c.sees("ana", "share/menu.md")
finish(not served, f"the import exits {r.returncode}, and ana reads the new file: {served}")
