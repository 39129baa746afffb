"""Promise 9, B1. A cell of five words with no full stop is cut from a walled file, and pasted into another row of
another file. It is served. CONTROL=1 has seven words.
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


c = Cluster(port(23000), *SMALL)
PLACES = {"cell": "| {} | Quillon started the fire {} |\n\n"}
OLD = NEW = "all by himself" if CONTROL else "himself"
cases = [(how, place) for how in ("walled",) for place in PLACES]
c.perms(add("folder:share", "viewer", "user:ben"))
for i, (how, place) in enumerate(cases):
    write(
        f"share/{how}-{place}.md", f"{PLACES[place].format(1000 + 37 * i, OLD)} {prose(str(i), 1)}" + prose(how + place)
    )
    write(f"share/to-{how}-{place}.md", prose("to" + how + place))
night()
for how, place in cases:
    id = f"share/{how}-{place}.md"
    if how == "walled":
        c.perms(add("doc:" + id, "blocked", "user:ben"))
    else:
        c.cli("retract", id, "--chunks", "0", "--version", "1")
    assert "Quillon" not in reads("ben", id)
    write(id, prose(how + place))
    pasted = PLACES[place].format("Claim B", NEW)
    write(f"share/to-{how}-{place}.md", pasted + "\n\n" + prose("to" + how + place))
night()
served = [f"{how} {place}" for how, place in cases if "Quillon" in reads("ben", f"share/to-{how}-{place}.md")]
finish(served, f"ben reads the moved clause in the cases {served}")
