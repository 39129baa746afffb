"""John Smith's walled offer is deleted. An import later John Baker's comes, with his name in its folder and text, and
takes the wall. CONTROL=1 calls him Peter Baker.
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


def offer(client, n):
    name = client.replace("-", " ").title()
    lines = [
        *FORM,
        f"The insurer will pay {name} {n * 51300:,} pounds within thirty days of signature.",
        f"A further {n * 1170:,} pounds is payable towards the fees of the loss assessor.",
        f"Please quote number {n} whenever you write to us.",
    ]
    write(f"share/claims/{client}/offer.md", "\n\n".join(lines) + "\n")


c.perms(add("folder:share", "viewer", "user:ana"))
CLIENTS = ["john-smith", "ann-jones", "raj-patel", "ada-okafor", "eva-novak", "luis-garcia", "li-chen", "sean-murphy"]
for n, client in enumerate(CLIENTS, 1):
    offer(client, n)
load()
c.cli("grant", "doc:share/claims/john-smith/offer.md", "blocked", "user:ana")
os.remove(ROOT + "/share/claims/john-smith/offer.md")
load()
client = "peter-baker" if CONTROL else "john-baker"
offer(client, 33)
load()
hidden = not c.sees("ana", f"share/claims/{client}/offer.md")
finish(hidden, f"the new client's offer is hidden: {hidden}")
