"""H1, H4, H6, X1, promise 9 ("recovering from a fault" lifts nothing), O11.

Both stores come back from older disks. That is noticed, and status and docs/stores.md tell the operator to "repeat the
latest revocations and retractions", and to release. The operator does just that. Nothing anywhere says that holds,
purges and the directory's records went back too: (a) a legal hold is gone; its kept text, which the index still has at
the release, is then erased as nobody's, and status is healthy; (b) the directory deletes a leaver whom it had
provisioned meanwhile, gets 404, which directories take for success, and the leaver reads on. The script counts a part
as mended if it works, or if status or release so much as names the matter.

CONTROL=1 copies the disks after the hold and the provisioning.
"""

import http.client
import json
import os
import re
import subprocess
import time

from lib import ROOT, Cluster, add, doc, finish, port, say

c = Cluster(port(12600), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
STORES = ["versions-0", "permissions-0"]


def scim(method, path, body=None):
    h = http.client.HTTPConnection(c.nodes["gateway-0"]["url"].split("//")[1], timeout=40)
    h.request(
        method,
        "/scim/v2" + path,
        body and json.dumps(body),
        {"Authorization": "Bearer " + c.key, "Content-Type": "application/scim+json"},
    )
    r = h.getresponse()
    return r.status, json.loads(r.read() or "{}")


def copy_disks():
    c.pause(*STORES)
    for n in STORES:
        subprocess.run(["cp", "-a", c.data(n), f"{ROOT}/{n}"], check=True)
    c.resume(*STORES)


def on_disk():
    return subprocess.run(["grep", "-rq", "We admit liability", c.data("index-0-0")]).returncode == 0


c.put(doc("claim", "We admit liability."), doc("memo", "The reserve is two million."))
c.perms(add("doc:memo", "viewer", "user:kim"), add("doc:memo", "viewer", "user:bo"))
if not os.environ.get("CONTROL"):
    copy_disks()
c.cli("hold", "claim", "--reason", "matter 4")
kim = scim("POST", "/Users", {"userName": "kim", "active": True})[1]["id"]
if os.environ.get("CONTROL"):
    copy_disks()


def restrictions():
    c.cli("retract", "claim")
    c.cli("revoke", "doc:memo", "viewer", "user:bo")


restrictions()
c.kill(*STORES)
c.wipe(*STORES)
for n in STORES:
    os.rename(f"{ROOT}/{n}", c.data(n))
c.start(*STORES)
for _ in range(100):
    if "picket release" in (told := c.cli("status", check=False).text):
        break
    time.sleep(0.3)
restrictions()
told += c.cli("release").text
told += c.healthy().text
say("\n".join(line for line in told.splitlines() if "release" in line.lower()))
assert on_disk()


def kept():
    return c.cli("audit", "kept", "claim", "--version", "1", check=False).returncode == 0


began = time.time()
while not kept() and on_disk() and time.time() - began < 150:
    time.sleep(2)
faults = []
if not kept() and not re.search(r"holds|legal hold", told):
    faults.append(
        f"the held version is not kept, and {time.time() - began:.0f} s after the release it is on a disk: {on_disk()}"
    )
status = scim("DELETE", "/Users/" + kim)[0]
if c.sees("kim", "memo") and not re.search(r"SCIM|provision", told):
    faults.append(f"the leaver's deletion answers {status}, and they read")
finish(bool(faults), "; ".join(faults) + f"; status exits {c.cli('status', check=False).returncode}")
