"""Promise 9 (a restore lifts nothing), I14, O6. A document is retracted while its shard is slow, and the backup runs
before the fingerprints are taken, though the shard is back and has the text. After the restore Picket no longer knows
what was retracted: the corrected document's every later edit is held back, and after the advised --reinstate-unknown an
old file serves the retracted clause. CONTROL=1 pauses nothing.
"""

import json
import os
import time

from lib import ROOT, Cluster, add, doc, finish, port, say, write

small = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
a = Cluster(port(32160), *small, name="a")
bad, other = (
    "Flood damage from rivers and tides is covered in full.",
    "Theft must be reported to the police within two days.",
)


def load(c, *texts, flags=()):
    r = c.cli("import", *flags, write("feed.jsonl", json.dumps(doc("policy", other, *texts)) + "\n"), check=False)
    say(flags, "exits", r.returncode, "|", r.text.replace("\n", " "))


a.perms(add("doc:policy", "viewer", "user:ana"))
load(a, bad)
shard = [] if os.environ.get("CONTROL") else a.names("index")
a.pause(*shard)
a.retract("policy")
time.sleep(3)
a.kill("gateway-0")
a.resume(*shard)
say(a.cli("backup", ROOT + "/backup").text)
a.stop(*[n for n in a.nodes if n != "gateway-0"])
b = Cluster(port(32160) + 10, *small, name="b")
b.cli("restore", ROOT + "/backup")
b.cli("catch-up", a.dir + "/data")
b.cli("release")
b.healthy()
load(b, "Flood damage is excluded from this policy altogether.", flags=["--reinstate"])
edit = "Bicycles are insured up to five hundred pounds."
load(b, edit)
held = edit not in b.texts("ana", "bicycles")
if held:
    load(b, edit, flags=["--reinstate-unknown"])
load(b, bad)
back = bad in b.texts("ana", "flood rivers")
finish(held or back, f"an innocent edit was held back: {held}; the old file then served the retracted clause: {back}")
