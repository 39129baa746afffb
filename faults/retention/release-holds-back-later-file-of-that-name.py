"""I13. A file is renamed and then retracted, and an unrelated file takes its first name. The version store loses all
that. After `release`, the import holds back the unrelated file. With CONTROL=1 that has a name of its own.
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


def rename(old, new):
    os.rename(f"{ROOT}/files/{old}", f"{ROOT}/files/{new}")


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
file("a.md", "amber")
load(c)
copy_disk(c)
rename("a.md", "b.md")
load(c)
c.cli("retract", "files/b.md")
other = "z.md" if CONTROL else "a.md"
write("files/" + other, "Lunch is served at noon in the garden. Bring your own cutlery, please.\n")
load(c)
assert reads(c, other, "cutlery")
go_back(c)
say(c.cli("release").text)
c.healthy()
say(load(c))
assert not reads(c, "b.md", "amber")
served = reads(c, other, "cutlery")
finish(not served, f"the unrelated file is served: {served}")
