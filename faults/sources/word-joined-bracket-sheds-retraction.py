"""A tracked change joins a heading to a bracketed sentence below it, and that chunk is retracted. Once the heading is
replaced, the sentence is served.

Cause: without a stop before it, only a capital begins a sentence that gets a fingerprint of its own (text/fingerprint).
CONTROL=1 tracks no change.
"""

import os
import zipfile

from lib import ROOT, Cluster, add, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
NS = 'xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"'
SECRETS = ["(Tern scuttled her off the coast for the money.)"]


def load(mark: str, heading: str) -> None:
    for i, secret in enumerate(SECRETS):
        body = f"<w:p><w:pPr><w:rPr>{mark}</w:rPr></w:pPr><w:r><w:t>{heading}</w:t></w:r></w:p>"
        body += f"<w:p><w:r><w:t>{secret}</w:t></w:r></w:p>"
        with zipfile.ZipFile(write(f"claims/{i}.docx", ""), "w") as file:
            file.writestr("word/document.xml", f"<w:document {NS}><w:body>{body}</w:body></w:document>")
    c.cli("import", "--folders", ROOT + "/claims")


load("" if os.environ.get("CONTROL") else '<w:del w:id="1" w:author="Ana"/>', "Findings about the ship")
c.perms(add("folder:claims", "viewer", "user:ana"))
for i in range(len(SECRETS)):
    c.cli("retract", f"claims/{i}.docx", "--chunks", "0", "--version", "1")
load("", "Conclusions")
served = [secret for i, secret in enumerate(SECRETS) if secret in str(c.get("ana", f"claims/{i}.docx"))]
finish(served, f"served: {served}")
