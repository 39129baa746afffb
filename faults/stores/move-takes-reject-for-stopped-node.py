"""Promises 1 and 10. A firewall rejects connections to a host that has both stores and the gateway, and keeps running.
`move` asks for no affirmation. The old side then acknowledges a revocation that the cluster never has.
It needs nft, and a network namespace of its own. With CONTROL=1 the firewall drops, and the move is refused.
"""

import json
import os
import shutil
import subprocess
import time

from lib import ROOT, Cluster, add, doc, finish, port, remove

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c = Cluster(port(23000), *SMALL, start=False)
old, host = ROOT + "/old", ["permissions-0", "versions-0", "gateway-0"]
shutil.copytree(c.dir, old)
c.start("index-0-0")
os.setegid(4242)  # the host's sockets are known by their group
c.start(*host, dir=old)
os.setegid(0)
c.healthy()
c.perms(add("doc:claim", "viewer", "user:ana"))
c.put(doc("claim", "The claim file."))
c.healthy()
ports = {n["name"]: n["addr"].split(":")[1] for n in json.load(open(c.dir + "/cluster.json"))["nodes"]}
verdict = "drop" if CONTROL else "reject"
rules = f"""table ip cut {{ chain out {{ type filter hook output priority 0;
    meta skgid 4242 tcp dport {ports["index-0-0"]} {verdict};
    meta skgid 0 tcp dport {{ {", ".join(ports[n] for n in host)} }} {verdict}; }}; }}
"""
subprocess.run(["nft", "-f", "-"], text=True, check=True, input=rules)
c.kill("index-0-0")  # ends its open connections, over which replies could still cross the cut
c.start("index-0-0")
for n in host:
    r = c.cli("move", "--name", n, "--host", "127.0.0.1", check=False)
    if r.returncode:
        assert "--hosts-off" in r.text, r.text
        finish(False, "the move was refused: " + r.text)
c.pause(*host)  # as for a snapshot of the disks
for n in host:
    shutil.copytree(f"{old}/data/{n}", c.data(n))
c.resume(*host)
c.start(*host)
url = next(w for w in c.healthy().stdout.replace(",", " ").split() if w.startswith("http://"))
assert url != c.nodes["gateway-0"]["url"]
c.nodes["gateway-1"] = {"url": url}  # gateway 0 is the old one
time.sleep(3)
try:
    saved = "token" in c.perms(remove("doc:claim", "viewer", "user:ana"), check=False, timeout=15)
except OSError:
    saved = False
served = c.sees("ana", "claim", gw=1)
finish(saved and served, f"the old side acknowledged a revocation: {saved}; ana reads on in the cluster: {served}")
