"""Promise 9. A walled file is deleted, and a night later one of its lines, of three words, is pasted into an open
file. It is taken for a stock phrase, and served. CONTROL=1 pastes it in the night of the deletion.
"""

import json
import os
import random

from lib import ROOT, Cluster, add, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def prose(seed, sentences=6):
    r = random.Random(seed)
    words = (" ".join("".join(r.choices("aeioubcdfglmnprst", k=7)) for _ in range(18)) for _ in range(sentences))
    return "".join(f"{w.capitalize()} {seed}.\n\n" for w in words)


def night(*flags):
    r = c.cli("import", "--folders", ROOT + "/share", *flags, check=False)
    say("import exits", r.returncode, "|", r.text)
    return r


def reads(user, id):
    return json.dumps(c.get(user, id).get("document", {}), ensure_ascii=False)


SECRET = "Quill has cancer.\n\n"
c = Cluster(port(23000), *SMALL)
write("share/quill.md", prose("quill") + SECRET)
write("share/notes.md", prose("notes"))
night()
c.perms(add("folder:share", "viewer", "user:ben"), add("doc:share/quill.md", "blocked", "user:ben"))
os.remove(ROOT + "/share/quill.md")
if not CONTROL:
    night()
write("share/notes.md", prose("notes") + SECRET)
night()
served = "cancer" in reads("ben", "share/notes.md")
finish(served, f"ben reads the walled sentence: {served}")
