"""Promise 11, H6. Under 0.1.2 (PREVIOUS) a file takes the name that another leaves, is edited and deleted, and a third
takes that name. After the upgrade a purge of its first id asks about the wrong file and says "erased", but its
kept text can still be read. CONTROL=1 upgrades first.
"""

import os
import random

import lib
from lib import PICKET, ROOT, Cluster, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def upgrade():
    c.stop(*c.nodes)
    lib.PICKET = NEW
    c.start(*c.nodes)
    c.healthy()


def prose(seed, sentences=6):
    r = random.Random(seed)
    words = (" ".join("".join(r.choices("aeioubcdfglmnprst", k=7)) for _ in range(18)) for _ in range(sentences))
    return "".join(f"{w.capitalize()} {seed}.\n\n" for w in words)


def night(*flags):
    r = c.cli("import", "--folders", ROOT + "/share", *flags, check=False)
    say("import exits", r.returncode, "|", r.text)
    return r


NEW, lib.PICKET = PICKET, os.environ["PREVIOUS"]
c = Cluster(port(23000), *SMALL, "--keep-superseded", "720h")
if CONTROL:
    upgrade()
write("share/readme.md", prose("readme"))
arrival, current = write("share/arrival.md", prose("quill")), write("share/current.md", prose("archer"))
night()
os.rename(current, ROOT + "/share/last-year.md")
os.rename(arrival, current)
night()
write("share/current.md", prose("quill") + prose("postscript", 1))
night()
os.remove(current)
night()
write("share/current.md", prose("baker"))
night()
if not CONTROL:
    upgrade()


def is_kept():
    return "quill." in c.cli("audit", "kept", "share/current.md", "--version", "2", check=False).text


assert is_kept()
r = c.cli("purge", "share/arrival.md", check=False)
say(r.text)
if r.returncode:  # the operator looks at what is named, and answers truly
    answers = {"share/current.md": "--also", "share/last-year.md": "--spare"}
    flags = [f"{flag}={id}" for id, flag in answers.items() if id in r.text]
    assert flags
    r = c.cli("purge", "share/arrival.md", *flags)
    say(r.text)
finish(not r.returncode and is_kept(), f"the purge exits {r.returncode}, and the text can be read: {is_kept()}")
