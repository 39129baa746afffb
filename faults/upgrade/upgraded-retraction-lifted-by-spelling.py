"""Promise 9, I13, O21. Sentences are retracted under 0.1.1 (OLD), and the cluster is upgraded. The feed then sends them
with only their accents, bracketed letters or footnote marks changed. They are served, with exit 0. CONTROL=1 retracts
after the upgrade.
"""

import json
import os
import time

import lib
from lib import Cluster, add, doc, finish, port, say, write

new, lib.PICKET = lib.PICKET, os.environ["OLD"]
c = Cluster(port(32080), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
control = os.environ.get("CONTROL")
cases = {
    "accent": (
        "The adjuster Zoë Müller admits that the zebra claim was valid.",
        "The adjuster Zoe Muller admits that the zebra claim was valid.",
    ),
    "letter": (
        "The board(a) admits that the zebra claim was valid all along.",
        "The board admits that the zebra claim was valid all along.",
    ),
    "marks": (
        "The board1 admits that the zebra claim2 was valid all along.",
        "The board admits that the zebra claim was valid all along.",
    ),
}
other = "Theft must be reported to the police within two days."


def load(n):
    return c.cli(
        "import",
        write("feed.jsonl", "".join(json.dumps(doc(id, other, texts[n])) + "\n" for id, texts in cases.items())),
        check=False,
    )


def retract():
    for id in cases:
        c.cli("retract", id, "--chunks", "1", "--version", "1")
    time.sleep(2)


def served():
    return sorted(r["documentId"] for r in c.search("ana", "zebra").get("results", []) if "zebra" in r["text"])


c.perms(*[add("doc:" + id, "viewer", "user:ana") for id in cases])
load(0)
assert served()
if not control:
    retract()
c.stop(*c.nodes)
lib.PICKET = new
c.start(*c.nodes)
c.healthy()
if control:
    retract()
assert not served()
r = load(1)
say(r.text)
finish(served(), f"the import exits {r.returncode}, and the retracted sentence is served in the cases {served()}")
