"""A mail has its HTML on one quoted-printable line of over 4,096 bytes. It is refused whole as "damaged or cut short:
bufio: buffer full", and the import exits with 1.

documents.md tells the operator to mend a damaged file. Cause: readPart (extract/eml.go) takes any error of the
strict decoders in a body for damage. CONTROL=1 breaks the line.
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


body = ("=\n" if CONTROL else "").join(f"<p>Clause {i} of the policy is unchanged.</p>" for i in range(150))
said, text = load("1.eml", mail(body, "text/html; charset=utf-8", "Content-Transfer-Encoding: quoted-printable\n"))
finish("Clause 149" not in text, f"the import said {said!r}")
