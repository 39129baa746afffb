"""Two offices fill in a template on the day that one of its sentences is reworded. The second office's folder has an
import of its own, which hides its letter from everyone. CONTROL=1 leaves the template alone.
"""

import os
import time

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


def night():
    load("share", "north")
    load("south")


c.perms(
    add("folder:share", "viewer", "user:ana"),
    add("folder:share", "viewer", "user:ben"),
    add("folder:north", "viewer", "user:ben"),
    add("folder:south", "viewer", "user:ana"),
)
write("north/a.md", "Sales targets are set each quarter by the board.\n")
write("south/a.md", "Holiday requests go to the line manager first.\n")
save("share/template.md", FORM)
night()
time.sleep(1.1)
for n, (office, client) in enumerate([("north", "smith"), ("south", "jones")], 1):
    save(
        f"{office}/{client}.md",
        [
            f"We write to our client {client.title()} about the settlement of the claim.",
            *FORM,
            f"The insurer will pay {n * 51300:,} pounds within thirty days of signature.",
        ],
    )
time.sleep(1.1)
if not CONTROL:
    save("share/template.md", [*FORM[:-1], "If you are unhappy, write to our customer relations team at head office."])
night()
night()
hidden = not c.sees("ana", "south/jones.md")
finish(hidden, f"the second letter is hidden: {hidden}")
