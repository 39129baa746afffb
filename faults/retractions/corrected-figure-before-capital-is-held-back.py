"""importing.md: a sentence with another number in it is new text. One that begins with "2.2 GB" is retracted, and
corrected to "2.3 GB". The correction is held back. CONTROL=1 writes "gigabytes".
"""

import json
import os

from lib import ROOT, Cluster, add, finish, port, say, write

UNIT = "gigabytes" if os.environ.get("CONTROL") else "GB"
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def load(size):
    write("share/quota.md", f"{size} {UNIT} of mail may be kept by each member of staff.\n")
    say(c.cli("import", "--folders", ROOT + "/share").text)


def reads(text):
    return text in json.dumps(c.get("ana", "share/quota.md"))


load("2.2")
c.perms(add("folder:share", "viewer", "user:ana"))
assert reads("2.2 " + UNIT)
c.cli("retract", "share/quota.md", "--version", "1", "--chunks", "0")
load("2.3")
hidden = not reads("2.3 " + UNIT)
finish(hidden, f"the corrected sentence is held back: {hidden}")
