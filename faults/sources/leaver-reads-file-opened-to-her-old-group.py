"""Promise 12. Somebody leaves a group while the directory's connector is away, and a file is then opened to that group.
She is served the file until the directory is read again or its lease ends, though she never could open it.
With CONTROL=1 the directory is read after she has left.
"""

import os

from domain import ADMIN_READS, READ, Domain

from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
d.set_rules(ADMIN_READS)
d.read_directory()
d.read_share()
assert not d.ana_opens()
d.tool("group", "removemembers", "claims", "ana")
if os.environ.get("CONTROL"):
    d.read_directory()
d.set_rules(f"{ADMIN_READS}(A;;{READ};;;{d.claims})")
d.read_share()
assert not d.ana_opens()
assert c.sees("Administrator", "files/claim.txt")
finish(c.sees("ana", "files/claim.txt"), "ana is served a file that she never could open")
