"""A folder key's expiry is delayed on its way to the version store, and ends a document that has left the folder.

K1. Cause: the gateway compares parents just before it sends the write (bindToPremises in
gateway/write/confined.go), and the version store can't read them. CONTROL=1 moves the document before the write is
sent.
"""

import os
import subprocess
import threading
import time

from lib import PICKET, PROCESSES, Cluster, add, doc, finish, port

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "2", start=False)
c.start(*[n for n in c.nodes if n != "gateway-0"])
c.processes["gateway-0"] = subprocess.Popen(
    [PICKET, "node", "--dir", c.dir, "--name", "gateway-0"],
    group=5000,
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
PROCESSES.append(c.processes["gateway-0"])
c.healthy()
key = c.cli("key", "create", "--scope", "documents", "--folder", "marine", "marine").stdout.strip()
c.perms(add("doc:marine/wreck", "parent", "folder:marine"), add("folder:legal", "viewer", "user:lee"))
c.put(doc("marine/wreck", "The evidence."), key=key)
time.sleep(1)


def move():
    c.call("PermissionService/WritePermissions", {"changes": [add("doc:marine/wreck", "parent", "folder:legal")]}, gw=1)


if os.environ.get("CONTROL"):
    move()
rule = "meta skgid 5000 tcp dport {} drop".format(c.nodes["versions-0"]["addr"].split(":")[1])
table = f"table inet cut {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}\n"
subprocess.run(["nft", "-f", "-"], text=True, check=True, input=table)
body = {"document_ids": ["marine/wreck"], "expires_at": "2026-01-01T00:00:00Z"}
late = threading.Thread(target=lambda: c.call("DocumentService/SetExpiry", body, key=key, check=False))
late.start()
time.sleep(0.3)
move()
assert "evidence" in str(c.call("SearchService/GetDocument", {"user": "lee", "document_id": "marine/wreck"}, gw=1))
subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
late.join()
time.sleep(1)
ended = not c.sees("lee", "marine/wreck")
finish(ended, f"legal's document has expired: {ended}")
