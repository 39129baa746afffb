"""The secret is rotated while one of two gateways is down, which the manual allows. The other gateway's host is then
lost, and the first comes back. It refuses every search until somebody copies a file to it by hand, although each
replica of the permission store is up and holds the new secret for just that purpose.

Promise: "The permission store's replicas keep a copy for gateways that lose theirs", and a rotation needs "nothing
to copy to a node's host, also while a gateway is down" (docs/reference/credentials.md). Cause:
internal/cluster/keyring/keyring.go, Ring.Load asks only gateways; the deposit is read only by a spare that becomes a
gateway (internal/node/spare.go). With CONTROL=1 the other gateway stays.
"""

import os
import time

from lib import ROOT, Cluster, add, doc, finish, port, say

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "3", "--gateways", "2", start=False)
for g in c.names("gateway"):
    c.cli("bundle", "--name", g, "--out", f"{ROOT}/{g}")  # each gateway's host has its own files


def start(g):
    c.start(g, dir=f"{ROOT}/{g}")


c.start(*[n for n in c.nodes if not n.startswith("gateway")])
start("gateway-0")
start("gateway-1")
c.healthy()
c.perms(add("doc:a", "viewer", "user:ana"))
c.put(doc("a", "Water entered the cellar."))
c.stop("gateway-0")
say(c.cli("rotate", "secret").text)
assert c.sees("ana", "a", gw=1)
secret = bytes.fromhex(open(c.dir + "/keys/gateway.secret").read().split()[-1])
files = [c.data(n) + "/gateway-keys-1" for n in c.names("permissions")]


def deposited():
    return all(os.path.exists(f) and secret in open(f, "rb").read() for f in files)


for _ in range(120):
    if deposited():
        break
    time.sleep(0.5)
assert deposited()
if not os.environ.get("CONTROL"):
    c.kill("gateway-1")
start("gateway-0")
for _ in range(30):
    time.sleep(1)
    answer = c.get("ana", "a")
    if "document" in answer:
        break
finish(
    "document" not in answer, "30 s after its start, the gateway answers: " + answer.get("message", "with the document")
)
