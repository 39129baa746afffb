"""A chunk is retracted while its shard is slow, so its document's title is withheld until a second write clears it.
While the shard lags between the two, as in a re-index, every search by words of those who may see that document waits
2 s and is `partial`.

Cause: a shard takes changes in order, and without the title its matches and samples may be wrong
(gateway/read/search/overlay.go). Here nft holds the shard back. CONTROL=1 lets it follow.
"""

import json
import os
import socket
import subprocess
import time

from lib import PICKET, PROCESSES, Cluster, add, doc, finish, port

assert [name for _, name in socket.if_nameindex() if name.startswith("e")] == [], "it needs a network of its own"
GROUP = 6000  # by which nft knows the shard's calls
c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.stop("index-0-0")
command = [PICKET, "node", "--dir", c.dir, "--name", "index-0-0"]
c.processes["index-0-0"] = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, group=GROUP)
PROCESSES.append(c.processes["index-0-0"])
c.healthy()
c.put(doc("claim", "A storm came.", "The driver admits the fault.", title="Report"), doc("open", "Some minutes."))
c.perms(add("doc:claim", "viewer", "user:ana"), add("doc:open", "viewer", "user:ana"))
c.healthy()

c.pause("index-0-0")
retraction = {"document_id": "claim", "chunks": [1], "expected_version": 1}
c.call("DocumentService/RetractDocuments", {"retractions": [retraction]})
c.pause("gateway-0")  # so that the shard has the retraction before any gateway clears the title
c.resume("index-0-0")
time.sleep(3)

if not os.environ.get("CONTROL"):
    with open(os.path.join(c.dir, "cluster.json")) as file:
        store = next(node for node in json.load(file)["nodes"] if node["name"] == "versions-0")
    store_port = store["addr"].split(":")[1]
    rules = f"""table ip cut {{
        chain o {{ type filter hook output priority 0; meta skgid {GROUP} tcp dport {store_port} ct mark set 9; }}
        chain i {{ type filter hook input priority 0; ct mark 9 drop; }}
    }}
    """
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=rules)
    time.sleep(2)  # calls that were under way end

c.resume("gateway-0")
until = time.time() + 20
title = None
while title != "Report":
    assert time.time() < until, "the title was not cleared"
    time.sleep(0.2)
    title = c.get("ana", "claim").get("document", {}).get("title")
partial = {user: bool(c.search(user, "minutes").get("partial")) for user in ("ana", "bo")}
assert not partial["bo"], "the shard is too far behind for anybody"
finish(partial["ana"], f"a search for a word that the title lacks has partial={partial['ana']}")
