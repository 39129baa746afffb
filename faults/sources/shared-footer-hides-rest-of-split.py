"""A document is split, and one part is walled. Later both get the firm's new footer, in lines without the split's time.
The rest takes the part's wall, though it has none of the text that was split off.

Cause: loading/replays.go takes any sentence that the rest gains from a part for a replay.
CONTROL=1 keeps moved_from and moved_at on the later lines.
"""

import json
import os

from lib import Cluster, Json, add, doc, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
REST = ["Hail damage to a roof is covered in full.", "Claims are paid within thirty days of the survey."]
PART = "The reserve for the Tern claim is nine hundred pounds."
FOOTER = "Larkmoor is authorised and regulated by the conduct authority."
SPLIT = {"moved_from": ["a"], "moved_at": "2026-01-01T02:00:00Z"}


def load(*documents: Json) -> None:
    c.cli("import", "--as-of", "now", write("feed.jsonl", "".join(json.dumps(d) + "\n" for d in documents)))


c.perms(add("folder:f", "viewer", "user:ben"), add("doc:a", "parent", "folder:f"), add("doc:b", "parent", "folder:f"))
load(doc("a", *REST, PART))
load(doc("a", *REST, **SPLIT), doc("b", PART, **SPLIT))
c.perms(add("doc:b", "blocked", "user:ben"))
assert c.sees("ben", "a")
later = SPLIT if os.environ.get("CONTROL") else {}
load(doc("b", PART, FOOTER, **later))
load(doc("a", *REST, FOOTER, **later))
finish(not c.sees("ben", "a"), f"ben reads the rest: {c.sees('ben', 'a')}")
