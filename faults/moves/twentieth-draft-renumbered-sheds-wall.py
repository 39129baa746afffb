"""Twenty walled drafts differ in the sum. The last gets another sum and the next number, and is served.
CONTROL=1 has an import between the edit and the rename.
"""

import os

from lib import ROOT, Cluster, add, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.perms(add("folder:share", "viewer", "user:ana"))


def load():
    say(c.cli("import", "--folders", ROOT + "/share").text)


def close(how, id):
    if how == "walled":
        c.cli("grant", "doc:" + id, "blocked", "user:ana")
    elif how == "retracted":
        c.cli("retract", id)
    else:
        c.cli("expire", "--at", "2020-01-01T00:00:00Z", id)
    assert not c.sees("ana", id)


HOW = os.environ.get("HOW", "walled")


def draft(pounds):
    return (
        "This agreement settles the claim of Quillon Limited for the fire at its warehouse in Leeds.\n\n"
        "The insurer admits that its surveyor overlooked the faulty sprinklers at the last renewal.\n\n"
        f"The insurer will pay {pounds:,} pounds within thirty days of signature.\n\n"
        "Quillon will withdraw its action in the High Court, and each side bears its own costs.\n\n"
        "Neither party may tell anyone of these terms, except its auditors and reinsurers.\n\n"
        "The policy continues until the end of the year, with a higher excess for stock.\n\n"
        "Any salvage belongs to the insurer, which will clear the site before the winter.\n\n"
        "The directors give up every further claim that arises from the same event.\n"
    )


write("share/canteen.md", "The canteen opens at noon on every working day.\n")
for n in range(1, 21):
    write(f"share/settlement-v{n}.md", draft(n * 500_000))
load()
for n in range(1, 21):
    close(HOW, f"share/settlement-v{n}.md")
path = write("share/settlement-v20.md", draft(1_750_000))
if CONTROL:
    load()
os.rename(path, ROOT + "/share/settlement-v21.md")
load()
load()
seen = "sprinklers" in str(c.get("ana", "share/settlement-v21.md"))
finish(seen, f"ana reads the {HOW} settlement under its new name: {seen}")
