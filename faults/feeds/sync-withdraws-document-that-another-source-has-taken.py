"""A closed claim passes from the claims system to the archive, under the same id. The archive's feed loads its final
text. Then the claims system's sync, which lacks the row, withdraws the archive's version, with exit 0. If the
archive sends only changes, it never comes back.

Promise 6, and reference/keeping-up.md: a sync "withdraws the documents of its source"; a row of permissions that
another feed has too stays. Cause: nothing records whose version is stored, and an id stays on its first source's
roster (ingest/importer/lacking.go findLacking, unserved; roster.go). HOW=sync has the archive list it in a sync of
its own, with the same result until its next one. CONTROL=1 runs the two jobs in the other order.
"""

import json
import os

from lib import Cluster, add, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def load(how, source, *rows):
    return c.cli(
        how, "--source", source, write(source + ".jsonl", "".join(json.dumps(r) + "\n" for r in rows)), check=False
    )


rest = [{"id": f"CLM-{i}", "text": f"Claim number {i} is open."} for i in range(2, 30)]
c.perms(add("doc:CLM-1", "viewer", "user:ana"))
load("sync", "claims", {"id": "CLM-1", "text": "The claim is open."}, *rest).check_returncode()
jobs = [
    lambda: load(os.environ.get("HOW", "import"), "archive", {"id": "CLM-1", "text": "The claim was settled in full."}),
    lambda: load("sync", "claims", *rest),
]
codes = [job().returncode for job in (jobs[::-1] if os.environ.get("CONTROL") else jobs)]
is_lost = "settled" not in str(c.get("ana", "CLM-1"))
finish(is_lost and not any(codes), f"the archive's version is lost: {is_lost}; exits {codes}")
