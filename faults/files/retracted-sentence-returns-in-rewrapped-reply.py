"""A sentence is retracted from a mail. A reply quotes it, and the sender's program wraps the long quoted lines, so that
each one's last words fall on a line without the ">". The whole sentence is served again, and nothing is asked.

docs/files.md: "a retracted sentence is held back in a new reply or attachment too"; promise 9. It also names lines
that are "wrapped anew". Cause: fingerprint.Sentences takes sentences within one paragraph, and extract.plainBody
(message.go) or the reader of HTML ends a paragraph within the sentence. CONTROL=1 quotes the lines unbroken.
"""

import os
import textwrap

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


secret = "The claimant was convicted of arson in Leeds nine years ago and did not declare it on the proposal form that she signed in March."
lines = textwrap.wrap(secret, 76)
load("1.eml", mail("\n".join(lines)))
retract("1.eml", "arson")
quoted = ["> " + line if CONTROL else textwrap.fill("> " + line, 72) for line in lines]
said, text = load("2.eml", mail("Then we refuse.\n\n" + "\n".join(quoted)))
finish("arson" in text, f"the reply serves {text!r}")
