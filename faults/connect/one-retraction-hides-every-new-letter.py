"""Thirty letters on a share end with the firm's footer, and one of them is retracted. Nothing is deleted. From then on
each new letter with that footer, in any folder, is retracted whole as it arrives, and each adds a question. The
passes exit with 0.

Promise 5, and docs/reference/importing.md ("nothing follows a trace that is already served to all who will read
it"): a plain import of the same folder serves them. filetree/copy.go erase empties a retracted file in the
connector's copy, and the next import takes that for a file that has lost its text. Each letter that it so retracts
is emptied in turn. With CONTROL=1 nothing is retracted.
"""

import os

from domain import Domain
from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
FOOTER = "Larkmoor Mutual is authorised and regulated by the Financial Conduct Authority, and this letter is confidential to its addressee."


def save(name, number):
    path = f"{d.dir}/share/{name}"
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "w") as file:
        file.write(
            f"Dear customer {number}, your claim has reached us, and is being dealt with by handler {number} of our department, "
        )
        file.write("who will write to you soon.\n\n" + FOOTER)


for n in range(30):
    save(f"letters/{n}.txt", n)
d.read_share()
if not os.environ.get("CONTROL"):
    c.cli("retract", "files/letters/0.txt")
d.read_share()
hidden = []
for n, name in enumerate(("motor/adams.txt", "home/baker.txt", "travel/clark.txt", "pets/davis.txt")):
    save(name, 100 + n)
    d.read_share()
    if not c.sees("ana", "files/" + name):
        hidden.append(name)
assert FOOTER in str(c.get("ana", "files/letters/1.txt"))
finish(hidden, f"new letters that are served to nobody: {hidden}")
