"""A site moves: its archive is restored into a new cluster, the directory's connector is started there as the recovery
guide says, the old cluster hands over, and the new one is released. The release takes the old cluster's last renewal
of the lease for a person's restriction, and sets that end by hand. The connector can never postpone it, so after
--max-lag the whole share serves nobody. Meanwhile `picket status` exits with 0 and gives the source an age of about
a second, which is also what the alerts PicketSourceLagging and PicketSourceClosed go by. Only the connector's own
output tells. A late `catch-up` does the same.

Promise: each whole pass renews the lease, and status and the alerts warn well before a source closes
(docs/connect.md, docs/recovery.md step 2). Cause: internal/backup/restrictions_facts.go, listFacts and isStricter
list a lease's member_until like any earlier end, and factCommand writes it as a person's;
internal/ingest/connect/lease.go, renew saves the note that internal/gateway/sources.go takes the age from, even if
the renewal is held back. With CONTROL=1 the connector is started on the new cluster only after the release.
"""

import os
import re
import subprocess
import time

from domain import ADMIN_READS, READ, Domain
from lib import PICKET, PROCESSES, ROOT, Cluster, finish, port, say

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
LAG = 20
old, new = Cluster(port(23000), *SMALL), Cluster(port(23000) + 100, *SMALL, name="new")
d = Domain(old)
d.set_rules(f"{ADMIN_READS}(A;;{READ};;;{d.claims})")
d.read_share()


def connector(c):
    log = open(c.dir + "/connector.log", "w")
    PROCESSES.append(
        subprocess.Popen(
            [
                PICKET,
                "connect",
                "--dir",
                c.dir,
                "--source",
                "staff",
                "--every",
                "500ms",
                "--max-lag",
                f"{LAG}s",
                "--directory-ca",
                d.dir + "/ca.pem",
                "ldaps://127.0.0.1/DC=picket,DC=test",
            ],
            stdout=log,
            stderr=log,
        )
    )
    return PROCESSES[-1]


first = connector(old)
time.sleep(2)
assert old.sees("ana", "files/claim.txt")
url, key = f"file://{ROOT}/archive", f"{ROOT}/archive.key"
old.cli("archive", "start", url, "--key-file", key)
new.cli("restore", url, "--key-file", key)
time.sleep(2)
first.terminate()
first.wait()
control = os.environ.get("CONTROL")
if not control:
    second = connector(new)
    time.sleep(3)
old.cli("archive", "hand-over")
say(new.cli("release", "--accept-gap").text)
new.healthy()
if control:
    second = connector(new)
time.sleep(LAG + 5)
assert second.poll() is None and d.ana_opens()
status = new.cli("status", check=False)
line = re.search(r"^staff .*", status.text, re.M).group()
say("the connector says:", open(new.dir + "/connector.log").read().strip().splitlines()[-1])
finish(
    not new.sees("ana", "files/claim.txt"),
    f"the share serves nobody though its connector reads whole; status exits with {status.returncode} and says: {line}",
)
