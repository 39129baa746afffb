"""A browser shows no child of a shadow host that fits none of its slots, but such a child is served.

Promise: I7. Cause: readShadowRoot (ingest/extract/htmlshadow.go) reads all children if there is any slot.
CONTROL=1 has no slot.
"""

import os

from lib import ROOT, Cluster, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CONTROL = os.environ.get("CONTROL")
slot = "" if CONTROL else "<slot name=current></slot>"
write(
    "files/a.html",
    f"""<!doctype html><h1>Policy</h1><div><template shadowrootmode=open>{slot}</template>
<p slot=current>The limit is 500.</p><p slot=draft>The limit is 900.</p></div>""",
)
c.cli("import", "--folders", ROOT + "/files")
c.cli("grant", "folder:files", "viewer", "user:ana")
text = " ".join(chunk["text"] for chunk in c.get("ana", "files/a.html")["document"]["chunks"])
finish("900" in text, f"served: {text!a}")
