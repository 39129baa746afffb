"""A policy has always had a copy in IT's backup folder. It is deleted by mistake, and put back after an import.
Nobody reads it until it is lifted. CONTROL=1 has no such copy.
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


c.perms(add("folder:share/policies", "viewer", "user:ana"), add("folder:share/it", "viewer", "user:ben"))
write("share/policies/canteen.md", "The canteen opens at noon on every working day.\n")
POLICY = "share/policies/terms.md"
save(POLICY, FORM)
if not CONTROL:
    save("share/it/backup/terms.md", FORM)
load()
os.remove(f"{ROOT}/{POLICY}")
load()
save(POLICY, FORM)
say(c.cli("import", "--folders", ROOT + "/share", check=False).text)
hidden = not c.sees("ana", POLICY)
finish(hidden, f"the undeleted policy is hidden: {hidden}")
