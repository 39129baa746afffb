"""The connectors' host has a clock that is an hour ahead of the cluster's. They are given a --max-lag of 20 s, make a
pass, and die. The share then closes a file to ana. She is still served it long after the 20 s, and picket status
sees nothing wrong.

Promise 12 ("a source that hasn't been read whole for its --max-lag serves nothing"). connect.Once ends the lease by
the connector's own clock, which nothing compares with the cluster's. Here the nodes are shifted instead. With
CONTROL=1 the clocks agree.
"""

import os
import time

from domain import ADMIN_READS, Domain
from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1", start=False)
c.start(*c.nodes, flags=() if os.environ.get("CONTROL") else ("--clock-offset", "-1h"))
c.healthy()
d = Domain(c)
DIRECTORY = ("staff", "--max-lag", "20s", "--directory-ca", d.dir + "/ca.pem", "ldaps://127.0.0.1/DC=picket,DC=test")
d.connect(*DIRECTORY).wait()
share = d.connect("files", "--max-lag", "20s", "smb://127.0.0.1/share")
while share.poll() is None:
    d.connect(*DIRECTORY).wait()
if share.returncode:
    finish(False, "the connector refuses")
assert c.sees("ana", "files/claim.txt")
d.set_rules(ADMIN_READS)
assert not d.ana_opens()
time.sleep(40)
status = c.cli("status", check=False)
print(status.text)
finish(
    c.sees("ana", "files/claim.txt"),
    f"the file is served 40 s after the last pass; status exits with {status.returncode}",
)
