"""Promise 12. A file is closed to a group while the share's connector is away, and somebody then joins that group.
She is served the file until the share is read again or its lease ends, though she never could open it.
With CONTROL=1 the share is read after the file was closed.
"""

import os

from domain import ADMIN_READS, READ, Domain
from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
d.tool("group", "removemembers", "claims", "ana")
d.set_rules(f"{ADMIN_READS}(A;;{READ};;;{d.claims})")
d.read_share()
assert not d.ana_opens()
d.set_rules(ADMIN_READS)
if os.environ.get("CONTROL"):
    d.read_share()
d.tool("group", "addmembers", "claims", "ana")
d.read_directory()
assert not d.ana_opens()
assert c.sees("Administrator", "files/claim.txt")
finish(c.sees("ana", "files/claim.txt"), "ana is served a file that she never could open")
