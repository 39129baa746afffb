"""A reply says that it is ISO-8859-1 and has Windows' curly apostrophe, as many do. The apostrophe is served as […],
and so the retracted sentence that the reply quotes isn't recognised, and is served again.

docs/files.md: "a retracted sentence is held back in a new reply or attachment too"; promise 9. Cause: extract.EML
(eml.go) decodes ISO-8859-1 to the letter, unlike mail programs and browsers, so bytes 0x80 to 0x9F become […], whose
dots also end the sentence for fingerprint.Sentences. (It is held back if the reply also quotes another long sentence
of that mail intact.) CONTROL=1 labels the reply windows-1252.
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


secret = "The claimant didn’t declare her conviction for arson in Leeds on the proposal form."
load("1.eml", mail(secret))
retract("1.eml", "arson")
said, text = load(
    "2.eml",
    mail(
        f"Then we refuse.\n\n> {secret}".encode("cp1252"),
        "text/plain; charset=" + ("windows-1252" if CONTROL else "iso-8859-1"),
    ),
)
finish("arson" in text, f"the reply serves {text!r}")
