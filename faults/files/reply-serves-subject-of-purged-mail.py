"""An e-mail whose subject is a sensitive sentence is purged. A reply that quotes it is filed later. The import links
the two, and holds back the quoted body, but serves the purged subject three times: as the reply's title, in its
first chunk, and in the quoted 'Subject:' line.

Promise (files.md): 'a retracted sentence is held back in a new reply or attachment too'. (reference/search.md): a
title that repeats retracted text is withheld. Cause: internal/ingest/source/message.go, envelopeOf, puts the subject
at the end of a sentence of its own making ('Message from A to B on DATE about SUBJECT'), so the subject has neither
a trace nor a fingerprint by itself. CONTROL=1 has the same sentence in the body, under a harmless subject.
"""

import json
import os

from lib import ROOT, Cluster, finish, port, say, write

CONTROL = os.environ.get("CONTROL")
SMALL = ("--store-replicas", "1", "--replicas", "1", "--shards", "1", "--gateways", "1")
c = Cluster(port(7400), *SMALL)
share = os.path.join(ROOT, "share")
SECRET = "Mr Dunwoody has been diagnosed with schizophrenia"
subject, body = (
    "Van claim" if CONTROL else SECRET,
    (SECRET + ".\n\n" if CONTROL else "") + "Please put this on the file of the van claim, and tell nobody else.",
)
acl = write("acl.csv", "object,relation,subject\nfolder:share,viewer,user:ana\n")
write(
    "share/first.eml",
    f"From: ana@ins.example\nTo: ben@ins.example\nSubject: {subject}\nDate: Mon, 04 Jan 2027 10:00:00 +0000\n\n{body}\n",
)
c.cli("import", "--folders", share, acl)
assert c.texts("ana", "schizophrenia")
c.cli("purge", "share/first.eml")
assert not c.texts("ana", "schizophrenia")
write(
    "share/reply.eml",
    f"From: ben@ins.example\nTo: ana@ins.example\nSubject: RE: {subject}\nDate: Tue, 05 Jan 2027 09:00:00 +0000\n\nNoted, thanks.\n\n"
    f"-----Original Message-----\nFrom: ana@ins.example\nSent: 04 January 2027 10:00\nTo: ben@ins.example\nSubject: {subject}\n\n{body}\n",
)
say(c.cli("import", "--folders", share, acl, check=False).text)
served = json.dumps(c.get("ana", "share/reply.eml"))
say(served)
assert "tell nobody" not in served
finish(SECRET in served, f"the purged sentence is served {served.count(SECRET)} times in the reply")
