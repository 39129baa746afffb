"""Promise 7. While a shard is cut off from the stores, `partial` tells of what was hidden meanwhile: that 9,000 revoked
documents have a word, and that a document has a withheld date. CONTROL=1 cuts nothing.
"""

import json
import os
import socket
import subprocess
import time

from lib import PICKET, PROCESSES, Cluster, add, doc, finish, port

assert [name for _, name in socket.if_nameindex() if name.startswith("e")] == [], "it needs a network of its own"
GROUP = 6000  # by which nft knows the shard's calls
c = Cluster(port(32100), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.stop("index-0-0")
command = [PICKET, "node", "--dir", c.dir, "--name", "index-0-0"]
PROCESSES.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, group=GROUP))
c.healthy()

deals = [f"deal{i}" for i in range(9000)]
c.put(doc("claim", "storm", "14 Dec 2026", metadata={"opened": "14 Dec 2026"}), doc("open", "Some minutes."))
c.put(*(doc(name, "Quillfeather") for name in deals))
c.perms(add("doc:claim", "viewer", "user:ana"), *(add("doc:" + name, "viewer", "user:bo") for name in [*deals, "open"]))
c.healthy()

if not os.environ.get("CONTROL"):
    with open(os.path.join(c.dir, "cluster.json")) as file:
        stores = [node for node in json.load(file)["nodes"] if node["name"] in ("permissions-0", "versions-0")]
    ports = ",".join(node["addr"].split(":")[1] for node in stores)
    rules = f"""table ip cut {{
        chain o {{ type filter hook output priority 0; meta skgid {GROUP} tcp dport {{ {ports} }} ct mark set 9; }}
        chain i {{ type filter hook input priority 0; ct mark 9 drop; }}
    }}
    """
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=rules)
    time.sleep(3)  # calls that were under way end

retraction = {"document_id": "claim", "chunks": [1], "expected_version": 1}
c.call("DocumentService/RetractDocuments", {"retractions": [retraction]})
c.perms(*({"remove": add("doc:" + name, "viewer", "user:bo")["add"]} for name in deals))
time.sleep(3)


def is_partial(**request: object) -> bool:
    return bool(c.call("SearchService/Search", {"plain": True, **request}).get("partial"))


words = [word for word in ("quillfeather", "larkspur") if is_partial(user="bo", text=word + " minutes")]
keys = [key for key in ("opened", "closed") if is_partial(user="ana", text="storm", prefer_recent={"key": key})]
finish(words or keys, f"partial for the words {words} and for the dates {keys}")
