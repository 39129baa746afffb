"""A handler deletes the standard closing paragraph from a letter, and puts it back the next day. Two other letters have
the same paragraph. No file has any restriction, and all have the same readers. The nightly import calls the letter
stale, exits with 1 and loads no document at all, each night, until an operator passes --as-of now. Meanwhile new
claims aren't found, and edited files serve their old text.

Promise (documents.md): 'Run the same command every night', and a file is stale if it 'could undo a restriction'.
There is none here. Cause: internal/ingest/tree/stale.go, Doubts, asks whether the sentence is open only when more
than fewHolders files have it, and one doubted file stops all the others. CONTROL=1 restores the paragraph with
another greeting.
"""

import os
import time

from lib import ROOT, Cluster, finish, port, say, write

CONTROL = os.environ.get("CONTROL")
SMALL = ("--store-replicas", "1", "--replicas", "1", "--shards", "1", "--gateways", "1")
c = Cluster(port(7400), *SMALL)
share = os.path.join(ROOT, "share")
END = (
    "\n\nIf you are unhappy with our decision, you may refer it to the Financial Ombudsman Service within six months.\n"
)
acl = write("acl.csv", "object,relation,subject\nfolder:share,viewer,user:ana\n")


def night():
    time.sleep(1.1)
    r = c.cli("import", "--folders", share, acl, check=False)
    say(r.returncode, r.text)
    return r.returncode


letter = "Dear Mr Smith, we will pay for the greenhouse."
write("share/smith.txt", letter + END)
write("share/jones.txt", "Dear Ms Jones, we can't pay for the shed." + END)
write("share/wu.txt", "Dear Dr Wu, the patio isn't covered." + END)
assert night() == 0
write("share/smith.txt", letter + "\n")
assert night() == 0
write("share/smith.txt", (letter.replace("Dear", "Hello") if CONTROL else letter) + END)
write("share/new.txt", "A new claim about a canoe.\n")
codes = [night(), night()]
finish(
    not c.texts("ana", "canoe"),
    f"exits {codes}; an unrelated new file is " + ("served" if c.texts("ana", "canoe") else "not loaded"),
)
