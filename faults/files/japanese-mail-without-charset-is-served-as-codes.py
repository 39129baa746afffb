"""A Japanese mail is in ISO-2022-JP and doesn't say so. Its escape sequences tell the encoding, but the ASCII bytes
between them are served as its text. The warning speaks only of one symbol.

importing.md: what can't be read for sure is left out. Cause: readPart (extract/eml.go) reads a body with no charset
as UTF-8. CONTROL=1 names the charset.
"""

import os

from lib import ROOT, Cluster, add, finish, port, write

CONTROL = os.environ.get("CONTROL")
c = Cluster(port(9300), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def load(name, data):
    """Puts one file into the folder, and imports that. Returns what the import said, and the text that Ana is served."""
    with open(write("in/" + name, ""), "wb") as f:
        f.write(data)
    said = c.cli("import", "--folders", ROOT + "/in", check=False).text.replace(ROOT, "")
    assert "Permissions" in said or name in said, said
    c.perms(add("folder:in", "viewer", "user:ana"))
    return said, "\n".join(x.get("text", "") for x in c.get("ana", "in/" + name).get("document", {}).get("chunks", []))


days = iter(range(3, 28))


def mail(body, kind="text/plain; charset=utf-8", more="", sender="Ana <ana@example.com>", date=None):
    date = date or f"{next(days)} Mar 2026 08:30:00 +0000"
    head = f"From: {sender}\nTo: ben@example.com\nSubject: Claim\nDate: {date}\nMIME-Version: 1.0\nContent-Type: {kind}\n{more}\n"
    return head.encode() + (body if isinstance(body, bytes) else body.encode())


said, text = load(
    "1.eml", mail("洪水の損害です".encode("iso-2022-jp"), "text/plain" + ("; charset=iso-2022-jp" if CONTROL else ""))
)
finish("$B" in text, f"served {text!r}")
