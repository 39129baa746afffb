"""A clause is retracted from a claim while its shard is paused, and a feed then renumbers the claim and adds a sentence. Once the
shard is back the import ends with 0, and all of the claim is held back, also the sentences that were served before and have not
changed. It stays so until the line is sent again. The advice is --reinstate, which brings the retracted clause back too.

Promise 6; r/importing says that only NEW text is held back until the fingerprints are taken. Cause: the import records the
move first (importer/feed_moves.go, endOldIDs), and loading/past.go, served, ignores a failed read of the ended id.
CONTROL=1: the claim keeps its id.
"""

import json
import os
import subprocess
import time

from lib import PICKET, PROCESSES, Cluster, add, doc, finish, port, write

CONTROL = os.environ.get("CONTROL")
c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
OLD = ["Water entered the cellar in the night.", "The claimant has a long diagnosis.", "Flood damage is excluded here."]
for i in range(3):  # the import races with the gateway's own marking
    old, new = f"claim-{i}", f"claim-{i}" if CONTROL else f"CLM-{i}"
    c.perms(add("doc:" + old, "parent", "folder:claims"), add("folder:claims", "viewer", "user:ana"))
    c.cli("import", "--source", "claims", write("a.jsonl", json.dumps(doc(old, *OLD)) + "\n"))
    c.pause("index-0-0")
    c.call(
        "DocumentService/RetractDocuments",
        {"retractions": [{"document_id": old, "chunks": [1], "expected_version": 1}]},
    )
    line = doc(new, *OLD, "A plumber came on Monday.", **({} if CONTROL else {"moved_from": [old]}))
    load = subprocess.Popen(
        [PICKET, "import", "--dir", c.dir, "--source", "claims", write("b.jsonl", json.dumps(line) + "\n")]
    )
    PROCESSES.append(load)
    time.sleep(4)
    c.resume("index-0-0")
    assert load.wait() == 0
    time.sleep(3)
    if OLD[0] not in str(c.get("ana", new)):
        time.sleep(12)
        finish(OLD[0] not in str(c.get("ana", new)), f"in try {i + 1} ana gets {c.get('ana', new).get('document')}")
finish(False, "the unchanged sentences are served")
