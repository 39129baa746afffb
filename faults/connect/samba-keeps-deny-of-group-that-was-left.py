"""Promise 12. A file on a Samba share denies a group and allows one of its members, who then leaves the group. Samba
has written the deny into her own entry of its Unix list, and still refuses her. Picket goes by the descriptor, and
serves her.

Once the same rules are set again, Samba lets her in. The descriptor has the same bytes both times, and the directory is
the same. With CONTROL=1 Picket reads the share only then.
"""

import os

from domain import ADMIN_READS, READ, Domain
from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
rules = f"(D;;{READ};;;{d.claims}){ADMIN_READS}(A;;{READ};;;{d.ana})"
d.set_rules(rules)
d.tool("group", "removemembers", "claims", "ana")
if os.environ.get("CONTROL"):
    d.set_rules(rules)
d.read_share()
is_shown = c.sees("ana", "files/claim.txt") and not d.ana_opens()
descriptor = d.descriptor()
d.set_rules(rules)
assert d.ana_opens() and d.descriptor() == descriptor
finish(is_shown, "ana is served a file that Samba refuses her")
