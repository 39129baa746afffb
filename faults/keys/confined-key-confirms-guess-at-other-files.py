"""A key that is confined to marine/ lists the ids and rules of all other documents, and gets the hashes of their
sentences. `picket explain --traces` prints the same hashes with no cluster, so they show which of 300 amounts a
walled file has.

Promise (credentials.md): a confined key "reads no text". (The page does admit the listing and the fingerprints.)

Cause: internal/gateway/confine checks only calls that change something, so DescribeDocuments with with_traces
answers for any id, and the hashes have no key.

CONTROL=1 leaves the true amount out of the guesses.
"""

import json
import os
import re
import subprocess

from lib import PICKET, ROOT, Cluster, finish, port, say, write

c = Cluster(port(11000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def sentence(amount):
    return f"We will settle the Quillon claim for at most {amount} thousand pounds."


write("legal/quillon.md", sentence(940 if os.environ.get("CONTROL") else 240) + "\n")
c.cli("import", "--folders", ROOT + "/legal")
key = c.cli("key", "create", "--scope", "documents,permissions", "--prefix", "marine/", "marine").stdout.strip()
ids = [d["id"] for d in c.call("ExportService/ListDocuments", {}, key=key, check=False).get("documents", [])]
say("it lists", ids)
told = c.call(
    "LoadService/DescribeDocuments", {"document_ids": ["legal/quillon.md"], "with_traces": True}, key=key, check=False
)
say(told)
assert told.get("code") != "unauthenticated"
guesses = subprocess.check_output(
    [PICKET, "explain", "--traces", write("guesses.md", "\n\n".join(map(sentence, range(100, 400))))], text=True
)
right = [
    text
    for hash, text in re.findall(r"^([0-9a-f]{16}) .*?(We .*)", guesses, re.M)
    if str(int(hash, 16)) in json.dumps(told)
]
finish(bool(right), f"the confined key lists {ids}, and learns {right}")
