"""A feed shifts ids over two nights: b to c, then a to b. a is legal's. c has none of a's text but the firm's
footer, which it has always had. Everybody loses c. CONTROL=1 gives c no footer.
"""

import json
import os

from lib import Cluster, doc, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
SECRET = "Counsel advises settling for two million."
PUBLIC = "Complain within six months of the letter."
OWN = "The leaflet explains how to make a claim online."
FOOTER = "Larkmoor Insurance is authorised and regulated by the Financial Conduct Authority."
ROWS = ["folder:open,viewer,user:ana", "folder:open,viewer,user:ben", "folder:legal,viewer,user:ben"]
ROWS += ["doc:a,parent,folder:legal", "doc:b,parent,folder:open", "doc:c,parent,folder:open"]
acl = write("acl.csv", "object,relation,subject\n" + "".join(row + "\n" for row in ROWS))


def load(*docs):
    say(c.cli("import", "--source", "feed", write("feed.jsonl", "".join(json.dumps(d) + "\n" for d in docs)), acl).text)


footer = [] if CONTROL else [FOOTER]
load(doc("a", SECRET, FOOTER), doc("b", PUBLIC), doc("c", OWN, *footer))
load(doc("c", PUBLIC, *footer, moved_from=["b"]))
assert c.sees("ana", "c")
load(doc("b", SECRET, FOOTER, moved_from=["a"]))
lost = [user for user in ("ana", "ben") if not c.sees(user, "c")]
finish(bool(lost), f"c, which has only open text, is hidden from {lost}")
