"""A sender's encoded name stands in quotes, as many programs write it. It is served as =?utf-8?B?…?=, in the text and
in "from", so the mail isn't found by that name.

docs/files.md serves sender and recipients. Cause: mailboxes (extract/eml.go) takes the name from net/mail, which
decodes nothing within quotes. CONTROL=1 leaves out the quotes.
"""

import base64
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


name = "=?utf-8?B?" + base64.b64encode("Zoë Müller".encode()).decode() + "?="
said, text = load("1.eml", mail("The roof leaks.", sender=(name if CONTROL else f'"{name}"') + " <z@example.com>"))
finish("=?utf-8" in text, f"served {text!r}")
