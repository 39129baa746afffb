"""A closed claim has an expiry from its feed. It is reopened, so the full export has a higher source_version, new text,
and null for expires_at. The sync says "1 replaced" and exits with 0. The old expiry stays, nobody can read the
claim, and nothing lists it, on that night or any later one. With HOW=merge, a live claim takes in an expired
duplicate, and vanishes in the same silence.

That silence lifts nothing is by design. But reference/importing.md says that an import "lists what it holds back",
and a sync of permissions does list an emptied `until` of its own. Cause: inheritExpiry reports a kept expiry only if
the line names a date or never_expires, a field that the manual never mentions (gateway/write/loading/expiry.go).
CONTROL=1 sends a later date.
"""

import json
import os

from lib import Cluster, add, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.perms(add("doc:CLM-1", "viewer", "user:ana"), add("doc:DUP-1", "viewer", "user:ana"))


def sync(*lines):
    return c.cli(
        "sync",
        "--source",
        "claims",
        write("claims.jsonl", "".join(json.dumps(line) + "\n" for line in lines)),
        check=False,
    )


old, new = (
    {"id": "CLM-1", "source_version": 1, "text": "Settled."},
    {"id": "CLM-1", "source_version": 2, "text": "Reopened: the damp is back."},
)
new["expires_at"] = "2040-01-01" if os.environ.get("CONTROL") else None
if os.environ.get("HOW") == "merge":
    sync(old, {"id": "DUP-1", "text": "A duplicate.", "expires_at": "2020-01-01"}).check_returncode()
    new.update(moved_from=["CLM-1", "DUP-1"], moved_at="2026-01-08T02:00:00Z")
else:
    sync({**old, "expires_at": "2020-01-01"}).check_returncode()
night = sync(new)
reads, is_listed = c.sees("ana", "CLM-1"), "CLM-1" in night.text + c.cli("lift").text + c.cli("review").text
finish(not reads and not is_listed, f"ana reads: {reads}; listed: {is_listed}; exit {night.returncode}, {night.text!r}")
