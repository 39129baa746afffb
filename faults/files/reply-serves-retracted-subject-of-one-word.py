"""A message whose subject is one word of under 12 letters, such as "Leukaemia", is retracted. A reply to it serves that
subject, as its title and in its first chunk. So it goes for any subject of under six letters.

Promise 9: a retracted subject is held back in a new reply (docs/files.md). Cause: text/fingerprint/envelopes.go,
markSubject, makes no mark of so short a subject. CONTROL=1 has a subject of two words.
"""

import os

from lib import ROOT, Cluster, add, finish, port, write

SUBJECT = "Leukaemia confirmed" if os.environ.get("CONTROL") else "Leukaemia"
c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def file_mail(name: str, subject: str, body: str) -> None:
    head = "From: ben@larkmoor.example\nTo: cleo@larkmoor.example\nContent-Type: text/plain; charset=utf-8\n"
    write("mail/" + name, f"{head}Subject: {subject}\n\n{body}\n")
    c.cli("import", "--folders", ROOT + "/mail")


c.perms(add("folder:mail", "viewer", "user:ana"))
file_mail("1.eml", SUBJECT, "Please read this today.")
assert c.texts("ana", "Leukaemia")
c.cli("retract", "mail/1.eml")
file_mail("2.eml", "RE: " + SUBJECT, "Thank you, I have noted that.")
assert c.sees("ana", "mail/2.eml")
finish("Leukaemia" in str(c.get("ana", "mail/2.eml")), f"ana finds {c.texts('ana', 'Leukaemia')}")
