"""Of twelve numbered offers, the fifth is retracted and deleted. Three imports later the thirteenth comes, with its own
number and sums, and is retracted too. A wall passes likewise. CONTROL=1 leaves the fifth's file on disk.
"""

import os

from lib import ROOT, Cluster, add, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def load():
    say(c.cli("import", "--folders", ROOT + "/share").text)


FORM = [
    "This letter settles the claim for the fire at the insured warehouse.",
    "The insurer admits that its surveyor overlooked the faulty sprinklers at the last renewal.",
    "The claimant will withdraw its action in court, and each side bears its own costs.",
    "Neither party may tell anyone of these terms, except its auditors and reinsurers.",
    "The policy continues until the end of the year, with a higher excess for stock.",
    "Any salvage belongs to the insurer, which will clear the site before the winter.",
    "The directors give up every further claim that arises from the same event.",
    "Payment is made by transfer to the account that we hold on file.",
    "You may take independent advice before you accept this offer.",
    "Any complaint should be addressed to the ombudsman within six months.",
]


def offer(n):
    lines = [
        *FORM,
        f"The insurer will pay {n * 51300:,} pounds within thirty days of signature.",
        f"A further {n * 1170:,} pounds is payable towards the fees of the loss assessor.",
        f"Please quote number {n} whenever you write to us.",
    ]
    write(f"share/offers/offer-{n}.md", "\n\n".join(lines) + "\n")


c.perms(add("folder:share", "viewer", "user:ana"))
for n in range(1, 13):
    offer(n)
load()
c.retract("share/offers/offer-5.md")
if not CONTROL:
    os.remove(ROOT + "/share/offers/offer-5.md")
for _ in range(3):
    load()
offer(13)
load()
load()
assert c.sees("ana", "share/offers/offer-12.md")
hidden = not c.sees("ana", "share/offers/offer-13.md")
finish(hidden, f"the thirteenth offer is hidden: {hidden}")
