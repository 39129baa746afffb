"""audit.md says to run 'audit verify --from 24h' daily. On a day on which nobody searched, such as a Sunday, it prints
FAIL and exits with 1, as it does for a leak.

Promise (audit.md): 0 is 'The range is whole, and nothing is wrong'; 1 is 'Something is wrong, or part of the range
can't be read'. (Only the reference lists the finding 'empty'.) A job can't tell a quiet day from an incident by its
exit code. Cause: internal/audit/verify/report.go counts 'empty' as a finding, although the anchors show the trail to
be whole. CONTROL=1 makes one search within the range.
"""

import os
import time

from lib import Cluster, add, doc, finish, port, say

CONTROL = os.environ.get("CONTROL")
SMALL = ("--store-replicas", "1", "--replicas", "1", "--shards", "1", "--gateways", "1")
c = Cluster(port(7400), *SMALL)
c.perms(add("doc:a", "viewer", "user:ana"))
c.put(doc("a", "The cellar was flooded."))
c.search("ana", "cellar")
time.sleep(6)
if CONTROL:
    c.search("ana", "cellar")
r = c.cli("audit", "verify", "--from", "4s", check=False)
say(r.text)
finish(r.returncode == 1, f"exit {r.returncode}")
