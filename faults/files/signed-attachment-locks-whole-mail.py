"""A plain mail has a signed invoice attached (invoice.pdf.p7m). The whole mail is refused as "locked; save it without a
password", though nothing in it is locked.

docs/files.md leaves out, with a warning, only the attachments that can't be read. Cause: readPart (extract/eml.go)
returns errEncrypted for a pkcs7-mime part at any depth. CONTROL=1 calls it an octet-stream.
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


kind = "octet-stream" if CONTROL else "pkcs7-mime"
said, text = load(
    "1.eml",
    attached(
        "The roof is mended, and here is the bill.",
        f'Content-Type: application/{kind}\nContent-Disposition: attachment; filename="invoice.pdf.p7m"',
        b"0\x82\x01\x00",
    ),
)
finish("roof" not in text, f"the import said {said!r}")
