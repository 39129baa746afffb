"""A feed merges two duplicates into a claim, on two nights, as reference/feeds.md says to. `audit who` for the first
duplicate then leaves out everybody who was shown its text after the second merge. And once the claim is renumbered,
`audit who` for its present id leaves out everybody who read it before that merge, under either earlier id. Both exit
with 0, which says that the list is whole.

docs/audit.md: "A renamed document is found under all its ids"; reference/audit.md: exit 0 means "the range is
whole". Cause: placeAround takes any arrival at an id for another file that has replaced the one there, also a merge
that names the id itself (gateway/audit/renames.go). CONTROL=1 merges both duplicates on one night, before anyone has
read the claim.
"""

import json
import os

from lib import Cluster, add, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
control, secret = os.environ.get("CONTROL"), "The claimant has a heart condition."
c.perms(
    *(
        add("doc:" + id, "viewer", "user:" + u)
        for id in ("DUP-1", "DUP-2", "CLM-1", "CLM-2027-1")
        for u in ("ana", "ben", "cleo", "dee")
    )
)


def load(*lines):
    c.cli("import", "--source", "claims", write("batch.jsonl", "".join(json.dumps(line) + "\n" for line in lines)))


def move(id, day, text, *old):
    load({"id": id, "text": text, "moved_from": old, "moved_at": f"2026-01-0{day}T02:00:00Z"})


def read(user, id):
    assert secret in str(c.get(user, id))


load(
    {"id": "DUP-1", "text": secret},
    {"id": "DUP-2", "text": "A photograph was sent."},
    {"id": "CLM-1", "text": "A pipe burst."},
)
read("ana", "DUP-1")
whole = f"A pipe burst. {secret} A photograph was sent."
move("CLM-1", 1, whole, "CLM-1", "DUP-1", "DUP-2") if control else move(
    "CLM-1", 1, f"A pipe burst. {secret}", "CLM-1", "DUP-1"
)
read("ben", "CLM-1")
if not control:
    move("CLM-1", 2, whole, "CLM-1", "DUP-2")
read("cleo", "CLM-1")
move("CLM-2027-1", 3, whole, "CLM-1")
read("dee", "CLM-2027-1")
missed = {}
for id in "DUP-1", "CLM-2027-1":
    told = c.cli("audit", "who", "--doc", id, "--all", "--json", check=False)
    lacks = {"ana", "ben", "cleo", "dee"} - {showing["user"] for showing in json.loads(told.stdout).get("showings", [])}
    if lacks and told.returncode == 0:
        missed[id] = sorted(lacks)
finish(bool(missed), f"readers that audit who leaves out, with exit 0: {missed}")
