"""Ten departments each keep a private copy of a sentence on a share, and Ana can open none of them. The one open file
that has it is retracted. The sentence is then pasted into a new file that everybody may read, and Ana is served it. A
wall doesn't follow such a sentence either.

Promise 9: a restriction follows a sentence, unless that is already served to all who will read it. Cause:
tree/share_forms.go takes a sentence under ten sets of rules (commonAudiences) for open, whoever they admit. CONTROL=1
has nine copies.
"""

import os

from share_rig import Shares

from domain import ADMIN_READS, READ, SID
from lib import finish

SECRET = "Smith would settle the suit over his flooded cellar for ninety thousand pounds."
GROUPS = (498, 512, 514, 515, 516, 517, 518, 519, 520, 521)  # every domain has these, and Ana is in none
s = Shares()
c = s.cluster
s.write("files/suit.txt", SECRET)
for group in GROUPS[1:] if os.environ.get("CONTROL") else GROUPS:
    s.write(f"files/copy{group}.txt", SECRET)
    s.at_server(f"rules('copy{group}.txt', 'D:P{ADMIN_READS}(A;;{READ};;;{SID}-{group})')")
s.read()
assert c.texts("ana", "Smith") == [SECRET]
c.cli("retract", "files/suit.txt")
assert not c.texts("ana", "Smith")
s.write("files/summary.txt", SECRET + " This was added on Monday by the clerk.")
s.read()
assert c.sees("ana", "files/claim.txt")
found = c.texts("ana", "Smith")
finish(found, f"ana finds {found}")
