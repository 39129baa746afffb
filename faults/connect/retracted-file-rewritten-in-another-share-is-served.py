"""A retracted list of figures is brought up to date, and moved under its own name to another share. If that share is
read before the first has missed the file, the list is served for good.

Promise 9: a new file with the name of a missing one gets its restrictions, in any order. Cause: only a put carries a
retraction as a question, and the new file has been put by the time that the old one is missed (tree/share_missing.go).
CONTROL=1 reads the old share first.
"""

import os

from share_rig import Shares

from lib import finish

OLD, NEW = "files/hr/severance-offers.txt", "other/2027/severance-offers.txt"
s = Shares()
s.write(OLD, "Severance offered to Ana: 41,000\n\nSeverance offered to Ben: 38,500\n")
s.write("other/2027/canteen.txt", "The canteen opens at noon.")
s.read("files")
s.read("other")
s.cluster.cli("retract", OLD)
s.write(NEW, "Severance offered to Ana: 43,000\n\nSeverance offered to Ben: 39,000\n")
s.delete(OLD)
for source in ("files", "other") if os.environ.get("CONTROL") else ("other", "files", "other"):
    s.read(source)
assert s.cluster.sees("ana", "other/2027/canteen.txt")
finish(s.cluster.sees("ana", NEW), f"ana finds {s.cluster.texts('ana', 'severance')}")
