"""A floated picture stands in no sentence, but leaves a gap in one. So does generated text that a later rule cancels.

Promise: I7. Cause: readPicture (ingest/extract/html.go) knows align, but not float, and omitGenerated
(htmlgenerated.go) ignores the cascade. HOW=rule shows the second. CONTROL=1 floats the picture with align.
"""

import os

from lib import ROOT, Cluster, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CONTROL, HOW = os.environ.get("CONTROL"), os.environ.get("HOW")
picture = f"<img src=a.png width=300 height=200 {'align=right' if CONTROL else 'style=float:right'}>"
rule = '<style>a:after{content:"link"} p a:after{content:none}</style>'
write("files/a.html", f"<!doctype html>{rule}<p>Flood is {'<a href=x>not</a> ' if HOW else 'not ' + picture}covered.")
c.cli("import", "--folders", ROOT + "/files")
c.cli("grant", "folder:files", "viewer", "user:ana")
text = " ".join(chunk["text"] for chunk in c.get("ana", "files/a.html")["document"]["chunks"])
finish("Flood is not covered." not in text, f"served: {text!a}")
