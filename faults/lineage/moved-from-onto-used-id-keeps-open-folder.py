"""B1, promise 9 (a rename grants nothing). A feed renumbers a public leaflet from 1 to 3, and later gives legal's
advice the id 1, each with moved_from. The advice lies in the leaflet's open folder. CONTROL=1 leaves out the leaflet's
renumbering, and the advice is withheld.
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
sync("doc:1,parent,folder:intranet", "doc:2,parent,folder:legal")
load(doc("1", PUBLIC), doc("2", SECRET))
if not CONTROL:
    load(doc("3", PUBLIC, moved_from=["1"]))
load(doc("1", SECRET, moved_from=["2"]))
finish(c.sees("ana", "1"), f"ana, who has no grant on legal, reads document 1: {c.get('ana', '1').get('document')}")
