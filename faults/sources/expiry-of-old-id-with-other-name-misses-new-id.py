"""Promise 9. A feed renames a document. The retention feed, which has the old id, loads it with a month corrected and
an expiry in 2020. The new id is served on, and nothing says so. CONTROL=1 corrects nothing.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
TEXTS = ["The medical report on the policyholder.", "He was examined in {}.", "No more treatment is needed."]
c = Cluster(port(23000), *SMALL)


def load(source, id, word, **more):
    row = json.dumps(doc(id, *[t.format(word) for t in TEXTS], **more))
    say(c.cli("import", "--source", source, write(f"{source}-{id}.jsonl", row + "\n")).text)


c.perms(add("doc:old", "viewer", "user:ana"), add("doc:new", "viewer", "user:ana"))
load("policies", "old", "March")
load("policies", "new", "March", moved_from=["old"])
word = "March" if CONTROL else "April"
load("retention", "old", word, expires_at="2020-06-30")
assert not c.sees("ana", "old")
finish(c.sees("ana", "new"), f"the old id has expired, and the new one is served: {c.sees('ana', 'new')}")
