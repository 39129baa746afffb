"""O9, O10; what can't be kept is named. After the backup a feed moves a claim out of legal. In the restored cluster a
person puts it in legal. A late catch-up makes that walls-only, and names nothing. No load mends it. CONTROL=1 catches
up before the placement.
"""

import os

from lib import ROOT, Cluster, doc, finish, port, say, write

small = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
control = os.environ.get("CONTROL")


def sync(c, folder):
    rows = (
        f"object,relation,subject\ndoc:claim,parent,folder:{folder}\nfolder:legal,viewer,user:bo\n"
        f"folder:open,viewer,user:cy\n"
    )
    say(c.cli("sync", "--source", "dms", write("dms.csv", rows)).text)


a = Cluster(port(12000), *small, name="a")
a.put(doc("claim", "We admit liability."))
sync(a, "legal")
a.cli("backup", ROOT + "/backup")
sync(a, "open")
a.stop(*a.nodes)
b = Cluster(port(12000) + 20, *small, name="b")
b.cli("restore", ROOT + "/backup")
b.cli("release")
b.healthy()


def place():
    b.cli("grant", "doc:claim", "parent", "folder:legal")


if not control:
    place()
r = b.cli("catch-up", a.dir + "/data", check=False)
say(r.text)
if control:
    place()
sync(b, "open")
readers = [u for u in ("bo", "cy") if b.sees(u, "claim")]
finish(
    "bo" not in readers and "doc:claim" not in r.text,
    f"catch-up exits {r.returncode}, and names the claim: {'doc:claim' in r.text}; its readers: {readers}",
)
