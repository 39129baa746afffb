"""B1, promise 9 (a merge grants nothing; repeating a command doesn't say so). Legal's advice is folded into a public
leaflet, which is rightly withheld. The permissions feed's file from before the merge is synced again, and all staff
read the advice. CONTROL=1 leaves out that sync.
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
acl = rows("doc:leaflet,parent,folder:intranet", "doc:advice,parent,folder:legal")
run("sync", "--source", "acl", acl)
load(doc("leaflet", PUBLIC), doc("advice", SECRET))
load(doc("leaflet", PUBLIC, SECRET, moved_from=["advice"]))
assert not c.sees("ana", "leaflet")
if not CONTROL:
    run("sync", "--source", "acl", acl)
finish(
    c.sees("ana", "leaflet"),
    f"ana, who has no grant on legal, reads the advice in the leaflet: {c.sees('ana', 'leaflet')}",
)
