"""Promise 9; docs/importing.md: "A paste into fewer than 16 files and a later cut count as a move, unless the giver is
deleted". A walled file's clause is pasted into three files. Next night it is cut, another paragraph is reworded, and
the file is renamed. That passes for a deletion, so the three get no wall. With CONTROL=1 the file keeps its name.
"""

import os
import random

from lib import ROOT, Cluster, add, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
rand = random.Random(1)


def text(paragraphs):
    def sentence():
        return " ".join("".join(rand.choices("aeioubcdfglmnprst", k=6)) for _ in range(9)).capitalize() + "."

    return "".join(" ".join(sentence() for _ in range(3)) + "\n\n" for _ in range(paragraphs))


def night(clause):
    for i, own in enumerate(others):
        write(f"s/p{i}.md", own + clause)
    say(c.cli("import", "--folders", ROOT + "/s").text)


CLAUSE = "The reserve for the Quillon fire is two million pounds and must not be disclosed to him.\n"
body, others = text(6), [text(4) for _ in range(3)]
write("s/draft.md", body + text(1) + CLAUSE)
night("")
c.perms(add("folder:s", "viewer", "user:ana"), add("doc:s/draft.md", "blocked", "user:ana"))
night(CLAUSE)
os.remove(ROOT + "/s/draft.md")
name = "s/draft.md" if CONTROL else "s/final.md"
write(name, body + text(1))
night(CLAUSE)
assert not c.sees("ana", name)
leaks = [i for i in range(3) if c.sees("ana", f"s/p{i}.md")]
finish(leaks, f"ana reads the walled clause in files {leaks}")
