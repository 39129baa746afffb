"""B9, H7. A document is purged while an index node is away. The command's help says to "run the command again to
confirm" once it is back. Meanwhile a redacted replacement is put under the same id. The repeat is a new purge: it
erases the replacement without a word. CONTROL=1 puts the replacement after the confirmation.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, say

small = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
control = os.environ.get("CONTROL")
c = Cluster(port(12000), "--shards", "1", "--replicas", "3", *small[4:], start=False)
config = json.load(open(c.dir + "/cluster.json"))
config["settings"]["staging_epoch"] = "2s"
json.dump(config, open(c.dir + "/cluster.json", "w"))
c.start(*c.nodes)
c.healthy()
c.put(doc("claim", "Ana Ruiz of Leeds broke her arm."))
c.perms(add("doc:claim", "viewer", "user:bo"))
c.healthy()
c.stop("index-0-2")
say(c.cli("purge", "claim").text)
c.start("index-0-2")
c.healthy()
steps = [
    lambda: c.put(doc("claim", "The claimant suffered an injury.", reinstate=True)),
    lambda: say(c.cli("purge", "claim", check=False).text),
]
if "--receipt" in c.cli("purge", "--help").text:
    finish(False, "the command can ask for a receipt alone")
for step in steps[::-1] if control else steps:
    step()
finish(not c.sees("bo", "claim"), f"the replacement is served: {c.sees('bo', 'claim')}")
