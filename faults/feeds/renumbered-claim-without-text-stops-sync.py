"""One claim of a nightly export is renumbered, and says so with moved_from, on a night when its file is damaged (or is
a scan, or its notes are empty). The whole sync writes nothing: the old id is still served, and so are another row
that was deleted, and the replaced text of a third. When the file is mended, the export no longer repeats the move,
and the new id is served to the user who is walled off from the claim. A feed that does repeat it fails in that way
every night, until the claim has text.

Promise 9: "A feed's move ends the old id, even if its text is refused"; reference/importing.md: "A line that gives
no text is named, and its document withdrawn". Cause: a line with moved_from and no text is a fatal error of the
check (ingest/source/bodies.go fill), though endOldIDs can record a move without its text. CONTROL=1 leaves the file
whole.
"""

import json
import os

from lib import Cluster, add, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def sync(*rows):
    rest = [{"id": f"CLM-{i}", "text": f"Claim number {i} is open."} for i in range(10, 30)]
    return c.cli(
        "sync",
        "--source",
        "claims",
        write("claims.jsonl", "".join(json.dumps(r) + "\n" for r in [*rows, *rest])),
        check=False,
    )


c.perms(
    *(add("folder:claims", "viewer", u) for u in ("user:ana", "user:ben")),
    *(add("doc:" + id, "parent", "folder:claims") for id in ("CLM-1", "CLM-2027-1", "CLM-2", "CLM-3")),
)
write("report.txt", "The claimant has a heart condition.\n")
write("report.pdf", "%PDF-1.4 the copy broke off")
sync(
    {"id": "CLM-1", "file": "report.txt"},
    {"id": "CLM-2", "text": "Filed by mistake."},
    {"id": "CLM-3", "text": "Flood is covered."},
).check_returncode()
c.cli("grant", "doc:CLM-1", "blocked", "user:ben")
edited = {"id": "CLM-3", "text": "Flood is excluded."}
night = sync(
    {
        "id": "CLM-2027-1",
        "moved_from": ["CLM-1"],
        "moved_at": "2026-01-08T02:00:00Z",
        "file": "report.txt" if os.environ.get("CONTROL") else "report.pdf",
    },
    edited,
)
served = {
    "the old id": c.sees("ana", "CLM-1"),
    "the deleted row": c.sees("ana", "CLM-2"),
    "the replaced text": "covered" in str(c.get("ana", "CLM-3")),
}
sync({"id": "CLM-2027-1", "file": "report.txt"}, edited).check_returncode()
served["next night, the walled user"] = c.sees("ben", "CLM-2027-1")
finish(any(served.values()), f"exit {night.returncode}; served: {[what for what, is_so in served.items() if is_so]}")
