"""A plain mail lists ">5,000: the manager" and ">=50,000: the board". They are served as "5,000: the manager" and
"=50,000: the board", with no warning.

importing.md: "Only what a reader sees is stored". Cause: plainBody (extract/message.go) drops any > that begins a
line, also before a figure. CONTROL=1 puts a word first.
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
    "1.eml",
    mail(
        "Who signs:\n"
        + "".join(
            ("Losses " if CONTROL else "") + line
            for line in ("<5,000: the handler\n", ">5,000: the manager\n", ">=50,000: the board\n")
        )
    ),
)
finish("=50,000" in text and ">=50,000" not in text, f"served {text!r}")
