"""Under release 0.4.0 a message is retracted whole, and its file is deleted. After the upgrade, a reply to it serves
its subject, as its title and in its first chunk.

Promise 9: a retracted subject is held back in a new reply (docs/files.md). Cause: release 0.4.0 stored no mark of a
subject, so an import can learn it only from the file. RELEASE_040 is that release's binary. CONTROL=1 deletes the file
only after the upgrade's first import.
"""

import os

import lib
from lib import ROOT, Cluster, add, finish, port, write

CONTROL, SUBJECT = os.environ.get("CONTROL"), "Mr Dunwoody has been diagnosed with schizophrenia"
NEW, lib.PICKET = lib.PICKET, os.environ["RELEASE_040"]
c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def file_mail(name: str, subject: str, body: str) -> None:
    head = "From: ben@larkmoor.example\nTo: cleo@larkmoor.example\nContent-Type: text/plain; charset=utf-8\n"
    write("mail/" + name, f"{head}Subject: {subject}\n\n{body}\n")
    c.cli("import", "--folders", ROOT + "/mail")


c.perms(add("folder:mail", "viewer", "user:ana"))
file_mail("0.eml", "Parking", "Parking is free on Fridays for all staff.")
file_mail("1.eml", SUBJECT, "Please put this on the file of the van claim.")
assert c.texts("ana", "Dunwoody")
c.cli("retract", "mail/1.eml")
if not CONTROL:
    os.remove(ROOT + "/mail/1.eml")
c.cli("import", "--folders", ROOT + "/mail")
c.stop("gateway-0")
c.stop(*c.nodes)
lib.PICKET = NEW
c.start(*c.nodes)
c.healthy()
c.cli("upgrade", "finalize")
c.cli("import", "--folders", ROOT + "/mail")
if CONTROL:
    os.remove(ROOT + "/mail/1.eml")
    c.cli("import", "--folders", ROOT + "/mail")
file_mail("2.eml", "RE: " + SUBJECT, "Noted, and thank you very much.")
assert c.sees("ana", "mail/0.eml")
finish("Dunwoody" in str(c.get("ana", "mail/2.eml")), f"ana finds {c.texts('ana', 'Dunwoody')}")
