"""A mail is dated 20:30 PST, which is 04:30 UTC on the next day. Its text and its "sent" say 20:30 UTC, with no
warning, so filters by day miss it.

docs/files.md gives a message's date; RFC 5322 4.3 defines these zones. Cause: readEML (extract/eml.go) uses
net/mail, which takes a zone that isn't the importer's own for UTC. CONTROL=1 writes -0800.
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


os.environ["TZ"] = "UTC"
load("1.eml", mail("The notice is given.", date="Tue, 3 Mar 2026 20:30:00 " + ("-0800" if CONTROL else "PST")))
sent = c.get("ana", "in/1.eml").get("document", {}).get("metadata", {}).get("sent")
finish(sent not in (None, "2026-03-04T04:30:00Z"), f"sent is {sent}")
