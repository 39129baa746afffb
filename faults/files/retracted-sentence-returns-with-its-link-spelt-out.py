"""A sentence with a link is retracted from a mail in HTML. A plain reply quotes it, with the link's address in angle
brackets after its words, as mail programs write it. The sentence is served again.

docs/files.md: "a retracted sentence is held back in a new reply or attachment too"; promise 9. Cause:
extract.plainBody (message.go) keeps what mail programs write into plain text for links and pictures, and
fingerprint.Sentences counts that as words. (It is held back if the reply also quotes another long sentence of that
mail intact.) CONTROL=1 leaves out the address.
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


def retract(name, word):
    got = c.get("ana", "in/" + name)
    at = [str(i) for i, x in enumerate(got["document"]["chunks"]) if word in x["text"]]
    assert at
    c.cli("retract", "in/" + name, "--version", str(got["version"]), "--chunks", ",".join(at))


days = iter(range(3, 28))


def mail(body, kind="text/plain; charset=utf-8", more="", sender="Ana <ana@example.com>", date=None):
    date = date or f"{next(days)} Mar 2026 08:30:00 +0000"
    head = f"From: {sender}\nTo: ben@example.com\nSubject: Claim\nDate: {date}\nMIME-Version: 1.0\nContent-Type: {kind}\n{more}\n"
    return head.encode() + (body if isinstance(body, bytes) else body.encode())


secret = "The claimant was convicted of arson in Leeds, as the court report%s shows, and did not declare it."
load(
    "1.eml",
    mail(
        "<p>" + (secret % "</a>").replace("court", '<a href="https://news.example/r/17">court') + "</p>",
        "text/html; charset=utf-8",
    ),
)
retract("1.eml", "arson")
said, text = load("2.eml", mail("Then we refuse.\n\n> " + secret % ("" if CONTROL else "<https://news.example/r/17>")))
finish("arson" in text, f"the reply serves {text!r}")
