"""A saved mail whose lines end in a bare carriage return is read rightly on its own. When it is attached to another
mail, all of its headers become its sender, and its Bcc is served.

docs/files.md leaves out Bcc. Cause: the repairs of line ends, byte order marks and a mailbox's "From " line are in
extract.EML (eml.go), and attached messages go straight to readEML. CONTROL=1 imports it on its own.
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


def attached(note, headers, data):
    return mail(
        f"--b\nContent-Type: text/plain\n\n{note}\n--b\n{headers}\nContent-Transfer-Encoding: base64\n\n{base64.encodebytes(data).decode()}--b--\n",
        "multipart/mixed; boundary=b",
    )


inner = mail("The roof leaks.", more="Bcc: informant@example.com\n").replace(b"\n", b"\r")
said, text = load(
    "1.eml",
    inner
    if CONTROL
    else attached(
        "See this.",
        'Content-Type: application/octet-stream\nContent-Disposition: attachment; filename="saved.eml"',
        inner,
    ),
)
finish("informant" in text, f"served {text!r}")
