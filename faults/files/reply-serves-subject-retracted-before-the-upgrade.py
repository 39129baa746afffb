"""Under release 0.4.0 a mail was retracted for its subject, and its file was deleted. After the upgrade, a reply serves
that subject as its title.

Promise 9. Cause: that release stored no mark of a subject, and only the file could give one. It needs RELEASE_040.
CONTROL=1 keeps the file.
"""

import os

import lib
from lib import ROOT, Cluster, add, finish, port, say, write

NEW, lib.PICKET = lib.PICKET, os.environ["RELEASE_040"]
CONTROL, HOW = os.environ.get("CONTROL"), "deleted"
c = Cluster(port(9300), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
minutes = iter(range(10, 60))


def mail(name, subject, body):
    write(
        "in/" + name,
        f"From: ana@example.com\nTo: ben@example.com\nSubject: {subject}\nDate: 3 Mar 2026 08:{next(minutes)}:00 +0000\nContent-Type: text/plain; charset=utf-8\n\n{body}\n",
    )


def load():
    said = c.cli("import", "--folders", ROOT + "/in", check=False).text.replace(ROOT, "")
    assert "Documents" in said, said
    c.perms(add("folder:in", "viewer", "user:ana"))
    return said


def served(name):
    d = c.get("ana", "in/" + name).get("document", {})
    return [d.get("title", "")] + [x["text"] for x in d.get("chunks", []) if x.get("text")]


SECRET = "Mr Dunwoody has been diagnosed with schizophrenia"
write("in/other.txt", "Parking is free on Fridays for all staff.")
mail("1.eml", SECRET, "Please put this on the file of the van claim.")
load()
c.cli("retract", "in/1.eml", "--version", "1", "--chunks", "0")
if HOW == "deleted" and not CONTROL:
    os.remove(ROOT + "/in/1.eml")
load()
c.stop(*c.nodes)
lib.PICKET = NEW
c.start(*c.nodes)
c.cli("status", "--wait", "10s", check=False)
if CONTROL or HOW:
    c.cli("upgrade", "finalize")
mail("2.eml", "RE: " + SECRET, "Noted, and thank you very much.")
say(load())
c.cli("upgrade", "finalize")
load()
finish("Dunwoody" in str(served("2.eml")), f"after finalize and another import, the reply serves {served('2.eml')}")
