"""Promise 9, B1, O9; both orders must agree. The old cluster sees a file renamed. The restored one finds it under its
first name, with a section cut out, and catches up. The file is then walled and retracted under the name that only the
old cluster used. The section stays served. CONTROL=1 catches up before the import.
"""

import os
import time

from lib import ROOT, Cluster, add, finish, port, say, write

small = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
control = os.environ.get("CONTROL")


def part(t, p):
    return (
        f"# {p} for {t}\n\n"
        + " ".join(
            f"Under {t} {p} rule {w}, the insurer answers for {t} losses of the {w} {p} kind."
            for w in ("one", "two", "three", "four")
        )
        + "\n\n"
    )


def load(c):
    return c.cli("import", "--folders", ROOT + "/hb").text


def restored():
    b = Cluster(port(12000) + 20, *small, name="b")
    b.cli("restore", ROOT + "/backup")
    b.cli("release")
    b.healthy()
    return b


def catch_up(*dirs):
    r = b.cli("catch-up", *(dirs or [a.dir + "/data"]), check=False)
    say(r.text)
    time.sleep(2)
    return r


rest = "".join(part("fire", p) for p in ("claims", "limits", "notice", "appeals"))
write("hb/fire.md", part("fire", "cover") + rest)
write("hb/other.md", part("hail", "terms"))
a = Cluster(port(12000), *small, name="a")
load(a)
a.perms(add("folder:hb", "viewer", "user:ana"), add("folder:hb", "viewer", "user:bo"))
a.cli("backup", ROOT + "/backup")
os.rename(ROOT + "/hb/fire.md", ROOT + "/hb/final.md")
load(a)
time.sleep(1)
a.stop(*a.nodes)
b = restored()
os.remove(ROOT + "/hb/final.md")
write("hb/fire.md", rest)
write("hb/cover.md", part("fire", "cover"))
if not control:
    load(b)
catch_up()
if control:
    load(b)
files = ("hb/cover.md",)
assert all(b.sees("ana", f) for f in files)
say(b.cli("hold", "hb/final.md", "--reason", "matter 7").text)
b.perms(add("doc:hb/final.md", "blocked", "user:bo"))
walled = [f for f in files if b.sees("bo", f)]
say(b.cli("retract", "hb/final.md").text)
time.sleep(2)
load(b)
served = [f for f in files if b.sees("ana", f)]
unheld = [f for f in files if not b.call("RetentionService/ListKept", {"document_id": f}).get("holds")]
finish(bool(served or unheld or walled), f"served: {served}; not held: {unheld}; not walled: {walled}")
