"""The walled oldest of nine dated drafts is away for one import, with the next two. It returns with
three other figures and the newest date, and is served. CONTROL=1 keeps the next two.
"""

import os

from lib import ROOT, Cluster, add, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.perms(add("folder:share", "viewer", "user:ana"))


def load():
    say(c.cli("import", "--folders", ROOT + "/share").text)


def text(n):
    return (
        "This letter settles the claim for the fire at the insured warehouse in Leeds.\n\n"
        "The insurer admits that its surveyor overlooked the faulty sprinklers at the last renewal.\n\n"
        "The claimant will withdraw its action in the High Court, and each side bears its own costs.\n\n"
        "Neither party may tell anyone of these terms, except its auditors and reinsurers.\n\n"
        "The policy continues until the end of the year, with a higher excess for stock.\n\n"
        "Any salvage belongs to the insurer, which will clear the site before the winter.\n\n"
        "The directors give up every further claim that arises from the same event.\n\n"
        f"The insurer will pay {n * 51300:,} pounds within thirty days of signature.\n\n"
        f"A further {n * 1170:,} pounds is payable towards the fees of the loss assessor.\n\n"
        f"The excess for stock rises to {n * 2130:,} pounds from the next quarter day.\n"
    )


write("share/canteen.md", "The canteen opens at noon on every working day.\n")
OLD, NEW = "share/deal/2026-03-01/offer.md", "share/deal/2026-03-10/offer.md"
for n in range(1, 10):
    write(f"share/deal/2026-03-0{n}/offer.md", text(n))
load()
c.cli("grant", "doc:" + OLD, "blocked", "user:ana")
os.remove(f"{ROOT}/{OLD}")
if not CONTROL:
    for n in (2, 3):
        os.remove(f"{ROOT}/share/deal/2026-03-0{n}/offer.md")
load()
write(NEW, text(19))
load()
seen = c.sees("ana", NEW)
finish(seen, f"ana reads the walled offer at its new place: {seen}")
