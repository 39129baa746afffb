"""B1, promise 9 (a merge grants nothing). Legal's advice is folded into a public leaflet with moved_from. The leaflet
is withheld only if both lie in folders and the advice's id doesn't begin with its folder's name. CONTROL=1 runs only
that case.
"""

import json
import os

from lib import Cluster, doc, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(11000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def run(*args):
    r = c.cli(*args, check=False)
    say(args[0], "exits", r.returncode, "|", r.text.replace("\n", " "))


def rows(*lines):
    return write(
        "acl.csv",
        "object,relation,subject\nfolder:intranet,viewer,user:ana\nfolder:legal,viewer,user:lee\n"
        + "".join(each + "\n" for each in lines),
    )


def sync(*lines):
    run("sync", "--source", "acl", rows(*lines))


def load(*docs, acl=()):
    run(
        "import",
        "--source",
        "dms",
        write("d.jsonl", "".join(json.dumps(d) + "\n" for d in docs)),
        *([rows(*acl)] if acl else []),
    )


SECRET, PUBLIC = "Counsel advises settling for two million.", "Complain within six months."
cases = {"plain": ("a0", "parent,folder:legal", "parent,folder:intranet")}
if not CONTROL:
    cases |= {
        "the id is legal/a1": ("legal/a1", "parent,folder:legal", "parent,folder:intranet"),
        "the leaflet has a viewer of its own": ("a2", "parent,folder:legal", "viewer,user:ana"),
        "the advice has a viewer of its own": ("a3", "viewer,user:lee", "parent,folder:intranet"),
    }
sync(
    *[
        row
        for i, (id, its, hosts) in enumerate(cases.values())
        for row in (f"doc:{id},{its}", f"doc:leaflet{i},{hosts}")
    ]
)
load(*[d for i, (id, _, _) in enumerate(cases.values()) for d in (doc(id, SECRET), doc(f"leaflet{i}", PUBLIC))])
load(*[doc(f"leaflet{i}", PUBLIC, SECRET, moved_from=[id]) for i, (id, _, _) in enumerate(cases.values())])
leaks = [name for i, name in enumerate(cases) if c.sees("ana", f"leaflet{i}")]
finish(leaks, f"ana, who may not see the advice, reads it when: {leaks}")
