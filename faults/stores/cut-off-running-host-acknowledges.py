"""Promises 1, 6 and 10. A host with both stores and the gateway, but no index node, is cut off from the other nodes,
and keeps running. The operator moves its nodes, with copies of their disks; nothing asks him to affirm that it is off.
A client on its side of the cut has a revocation acknowledged, which the real cluster never has. Needs nft, and a
network namespace of its own. CONTROL=1 mends the cut before the revocation.
"""

import http.client
import json
import os
import shutil
import signal
import subprocess
import time

from lib import ROOT, Cluster, add, doc, finish, port, remove, say

c = Cluster(port(32340), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1", start=False)
old = ROOT + "/old"
os.makedirs(old)
shutil.copy(c.dir + "/cluster.json", old)
shutil.copytree(c.dir + "/keys", old + "/keys")
host = ["permissions-0", "versions-0", "gateway-0"]
c.start("index-0-0")
os.setegid(4242)
c.start(*host, dir=old)
os.setegid(0)
c.healthy()
running = [c.procs[n] for n in host]  # the host's sockets are known by their group
c.perms(add("doc:claim", "viewer", "user:ana"))
c.put(doc("claim", "secret claim file"))
c.healthy()
ports = {n["name"]: n["addr"].split(":")[1] for n in json.load(open(c.dir + "/cluster.json"))["nodes"]}
subprocess.run(
    ["nft", "-f", "-"],
    text=True,
    check=True,
    input="table ip cut { chain out { type filter hook output priority 0; "
    f"meta skgid 4242 tcp dport {ports['index-0-0']} drop; meta skgid 0 tcp dport {{ "
    f"{', '.join(ports[n] for n in host)} }} drop; }}; }}\n",
)
c.kill("index-0-0")
c.start("index-0-0")  # ends its open connections, over which replies could still cross the cut
for n in host:
    c.cli("move", "--name", n, "--host", "127.0.0.1")
for p in running:
    p.send_signal(signal.SIGSTOP)  # as for a snapshot of the disks
for n in host:
    shutil.copytree(f"{old}/data/{n}", c.data(n))
for p in running:
    p.send_signal(signal.SIGCONT)
c.start(*host)
c.healthy()
c.nodes["gateway-1"] = {
    "url": next(w for w in c.cli("status").stdout.replace(",", " ").split() if w.startswith("http://"))
}
assert c.nodes["gateway-1"]["url"] != c.nodes["gateway-0"]["url"] and c.sees(
    "ana", "claim", gw=1
)  # gateway 0 is the old URL
if os.environ.get("CONTROL"):
    subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
time.sleep(15)
try:
    r = c.perms(remove("doc:claim", "viewer", "user:ana"), check=False, timeout=15)
except (OSError, http.client.HTTPException, ValueError) as e:
    r = {"error": repr(e)}
say("the old gateway:", r)
status = c.cli("status", "--wait", "10s", check=False).returncode
reads = "document" in c.get("ana", "claim", gw=1)
finish(
    "token" in r and reads,
    f"the revocation was acknowledged: {'token' in r}; ana still reads the file: {reads}; status exits {status}",
)
