"""B1, promise 9, O10. A file is walled after the backup, and split in the restored cluster. The version store's disks
are caught up with first, and the permission store's in a second run, which exits with 0. The walled user reads the
section. CONTROL=1 gives one run both.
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


def split():
    write("hb/fire.md", part("fire", "claims"))
    write("hb/cover.md", part("fire", "cover"))


write("hb/fire.md", part("fire", "cover") + part("fire", "claims"))
write("hb/other.md", part("hail", "terms"))
a = Cluster(port(12000), *small, name="a")
load(a)
a.perms(add("folder:hb", "viewer", "user:ana"), add("folder:hb", "viewer", "user:bo"))
a.cli("backup", ROOT + "/backup")
a.perms(add("doc:hb/fire.md", "blocked", "user:ana"))
a.stop(*a.nodes)
b = restored()
split()
load(b)
if not control:
    catch_up(a.data(a.names("versions")[0]))
r = catch_up() if control else catch_up(a.data(a.names("permissions")[0]))
again = catch_up()
load(b)
assert not b.sees("ana", "hb/fire.md")
seen = b.sees("ana", "hb/cover.md")
finish(
    seen,
    f"the second run exits {r.returncode}, and a third with all disks {again.returncode}; ana reads "
    f"the walled section: {seen}",
)
