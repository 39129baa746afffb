"""O9 ("Put or import it again"). After the backup one file gains a sentence that another has, a third is edited
later, and the other's sentence is retracted. A client writes to the restored cluster, so catch-up only lists the two.
The unchanged folder is then refused as stale, and they stay out of service. CONTROL=1 has no such write.
"""

import os
import random
import time

from lib import ROOT, Cluster, add, doc, finish, port, say, write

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


NOTICE = "Notice of any loss is due in writing within thirty days."
c = old = Cluster(port(23000), *SMALL, name="a")
write("share/fire.md", prose("fire") + NOTICE)
write("share/theft.md", prose("theft"))
write("share/hours.md", "The office opens at nine on weekdays.")
night()
c.perms(add("folder:share", "viewer", "user:ana"))
c.cli("backup", ROOT + "/backup")
write("share/theft.md", prose("theft") + NOTICE)
night()
time.sleep(1.1)
write("share/hours.md", "The office opens at ten on weekdays.")
night()
c.cli("retract", "share/fire.md", "--chunks", "6", "--version", "1")
assert night().returncode == 0
c.healthy()
c.stop(*c.nodes)
c = Cluster(port(23000) + 10, *SMALL, name="b")
c.cli("restore", ROOT + "/backup")
if not CONTROL:
    c.put(doc("menu", "Soup of the day."))
say(c.cli("catch-up", old.dir + "/data", check=False).text)
c.cli("release")
c.healthy()
r = night()
served = c.sees("ana", "share/hours.md")
finish(not served, f"the import exits {r.returncode}, and the edited file is served: {served}")
