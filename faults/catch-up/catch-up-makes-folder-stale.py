"""O9 (a document that is newer than the backup is listed: "Put or import it again"). After the backup, one file gains a
sentence that another has, a third is edited later, and the folder is imported. After restore, catch-up and release, the
same import of the same, unchanged folder is refused as stale, and loads none of the listed documents. The old cluster
accepted it any number of times. Only --as-of now gets past. CONTROL=1 adds a sentence that no other file has.
"""

import os
import time

from lib import ROOT, Cluster, add, finish, port, say, write

small = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
a = Cluster(port(31880), *small, name="a")
notice = "Notice of any loss is due in writing within thirty days."


def text(topic):
    return (
        f"# {topic}\n\n"
        + " ".join(
            f"The {topic} rule number {n} applies to every {topic} claim of class {n}."
            for n in "one two three four five six".split()
        )
        + "\n\n"
    )


write("hb/fire.md", text("fire") + notice)
write("hb/theft.md", text("theft"))
write("hb/hours.md", "The office opens at nine on weekdays.")


def load(c):
    return c.cli("import", "--folders", ROOT + "/hb", check=c is a)


load(a)
a.perms(add("folder:hb", "viewer", "user:ana"))
a.cli("backup", ROOT + "/backup")
write(
    "hb/theft.md",
    text("theft") + ("Visitors leave their cars behind the east wing." if os.environ.get("CONTROL") else notice),
)
load(a)
time.sleep(1.1)
write("hb/hours.md", "The office opens at ten on weekdays.")
load(a)
load(a)
a.stop(*a.nodes)
b = Cluster(port(31880) + 10, *small, name="b")
b.cli("restore", ROOT + "/backup")
say(b.cli("catch-up", a.dir + "/data").text)
b.cli("release")
b.healthy()
r = load(b)
say(r.text)
finish(
    not b.sees("ana", "hb/hours.md"),
    f"the import exits {r.returncode}; the edited file is served: {b.sees('ana', 'hb/hours.md')}",
)
