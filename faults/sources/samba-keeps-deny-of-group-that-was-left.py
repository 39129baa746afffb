"""Promise 12. A file on a Samba share denies a group and allows one of its members, who then leaves the group. Samba
has written the deny into her own entry of its Unix list, and still refuses her. Picket goes by the descriptor, and
serves her. With CONTROL=1 the file's rules are set again after she has left.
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
d.read_directory()
d.read_share()
finish(c.sees("ana", "files/claim.txt") and not d.ana_opens(), "ana is served a file that Samba refuses her")
