"""A file is split in three, and one part is retracted. The version store loses all that. After `release`, and the
reinstatement that it asks for, another part stays hidden, which it never named. CONTROL=1 retracts nothing.
"""

import os
import shutil
import time

from lib import ROOT, Cluster, add, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def file(name, *words):
    sections = [
        f"# {w}\n\nThe {w} matter concerns a claimant whose {w} records are confidential. They were examined by "
        f"the {w} committee before the {w} settlement was agreed. Nobody outside the {w} team has read the {w} report."
        for w in words
    ]
    write("files/" + name, "\n\n".join(sections) + "\n")


def load(c, *flags):
    return c.cli("import", "--folders", ROOT + "/files", *flags).text


def reads(c, name, word):
    return word in str(c.get("ana", "files/" + name).get("document"))


def start(name):
    c = Cluster(port(23000), *SMALL, name=name)
    for word in ("opal", "onyx", "olive"):
        file(word + ".md", word)
    load(c)
    c.perms(add("folder:files", "viewer", "user:ana"))
    return c


def copy_disk(c):
    c.pause("versions-0")
    shutil.copytree(c.data("versions-0"), ROOT + "/older")
    c.resume("versions-0")


def go_back(c):
    c.healthy()
    c.kill("versions-0")
    c.wipe("versions-0")
    os.rename(ROOT + "/older", c.data("versions-0"))
    c.start("versions-0")
    for _ in range(100):
        if "picket release" in c.cli("status", check=False).text:
            return
        time.sleep(0.3)
    raise RuntimeError("the loss wasn't noticed")


c = start("c")
file("a.md", "amber", "basalt", "zircon")
load(c)
copy_disk(c)
for name, word in (("a.md", "amber"), ("b.md", "basalt"), ("z.md", "zircon")):
    file(name, word)
load(c)
if not CONTROL:
    c.cli("retract", "files/z.md")
assert reads(c, "b.md", "basalt")
go_back(c)
said = c.cli("release").text
say(said)
c.healthy()
say(load(c))
say(c.cli("import", "--folders", "--reinstate", ROOT + "/files/a.md").text)
say(load(c))
served, named = reads(c, "b.md", "basalt"), "files/b.md" in said
finish(not served and not named, f"the innocent part is served: {served}; release named it: {named}")
