"""Two clusters that differ only in what the user may not see must give the same answer. About 64 words of a
document's names are indexed. A name that has just been withheld still takes up its room on a stale shard, so whether
a later name is found tells roughly how many words the withheld one had. CONTROL=1 lets the shard catch up.
"""

import json
import os
import subprocess
import time

from lib import PICKET, PROCESSES, Cluster, add, doc, finish, port

GROUP = 6000  # by which nft tells the shard's calls from the gateway's

c = Cluster(port(32090), "--shards", "1", "--replicas", "1", "--gateways", "1")
(shard,) = c.names("index")
c.stop(shard)
command = [PICKET, "node", "--dir", c.dir, "--name", shard]
PROCESSES.append(subprocess.Popen(command, stderr=subprocess.DEVNULL, group=GROUP))
c.healthy()

crowd = {f"party{i}": f"Jan Maria Van Berg{chr(97 + i)}" for i in range(15)}
secrets = {"short": "Annemarie Quillfeather", "long": "Anne Marie Rose Quill Feather"}
tokens = [c.perms(*[add("doc:" + name, "viewer", "user:ana") for name in secrets])["token"]]
for name, secret in secrets.items():
    metadata = {"informant": secret, **crowd, "witness": "Okonjo"}
    tokens.append(c.put(doc(name, "storm damage", secret, metadata=metadata))["token"])
query = {"user": "ana", "text": "okonjo", "plain": True}
c.call("SearchService/Search", {**query, "at_least": tokens, "wait_for_index": True})

if not os.environ.get("CONTROL"):
    with open(os.path.join(c.dir, "cluster.json")) as file:
        nodes = json.load(file)["nodes"]
    ports = ",".join(node["addr"].split(":")[1] for node in nodes if node["name"] in c.names("versions"))
    rules = f"""table ip cut {{
        chain o {{ type filter hook output priority 0; meta skgid {GROUP} tcp dport {{ {ports} }} ct mark set 9; }}
        chain i {{ type filter hook input priority 0; ct mark 9 drop; }}
    }}
    """
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=rules)
    time.sleep(3)  # calls that were under way end
retractions = [{"document_id": name, "chunks": [1], "expected_version": 1} for name in secrets]
c.call("DocumentService/RetractDocuments", {"retractions": retractions})
time.sleep(2)
found = sorted(result["documentId"] for result in c.call("SearchService/Search", query).get("results", []))
finish(len(found) == 1, f"of two documents that differ only in a withheld name, the search found {found}")
