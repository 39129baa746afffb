"""Twenty offers have their claim's number in name and text. A recent walled one is deleted on the night that the next
claim's comes, which takes its wall. CONTROL=1 has an import between the two.
"""

import os

from lib import ROOT, Cluster, add, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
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


def load(*roots):
    say(c.cli("import", "--folders", *(f"{ROOT}/{root}" for root in roots or ["share"])).text)


def save(name, lines):
    return write(name, "\n\n".join(lines) + "\n")


def offer(n):
    save(
        f"share/offers/offer-{4700 + n}.md",
        [
            *FORM,
            f"The insurer will pay {(n + 1) * 51300:,} pounds within thirty days of signature.",
            f"A further {(n + 1) * 1170:,} pounds is payable towards the fees of the loss assessor.",
            f"Please quote claim number {4700 + n} whenever you write to us.",
        ],
    )


c.perms(add("folder:share", "viewer", "user:ana"))
for n in range(20):
    offer(n)
load()
c.cli("grant", "doc:share/offers/offer-4718.md", "blocked", "user:ana")
os.remove(ROOT + "/share/offers/offer-4718.md")
if CONTROL:
    load()
offer(20)
load()
hidden = not c.sees("ana", "share/offers/offer-4720.md")
finish(hidden, f"the next claim's offer is hidden: {hidden}")
