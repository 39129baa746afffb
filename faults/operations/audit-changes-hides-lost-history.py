"""A11, promise 10. A user is granted a file, reads it, and is revoked. The permission store goes back past both, and is
released. audit changes lists neither, says nothing of the loss and exits with 0, while audit who shows the reading. For
aged-out history and after a restore it exits with 1. CONTROL=1 copies the disk after the revocation.
"""

import os
import subprocess

from lib import ROOT, Cluster, add, doc, finish, port, remove, say

small = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
control = os.environ.get("CONTROL")


def copy_disk(c, n):
    c.pause(n)
    subprocess.run(["cp", "-a", c.data(n), f"{ROOT}/older"], check=True)
    c.resume(n)


def go_back(c, n):
    c.kill(n)
    c.wipe(n)
    os.rename(f"{ROOT}/older", c.data(n))
    c.start(n)
    for _ in range(60):
        if "picket release" in c.cli("status", check=False).text:
            return
    raise RuntimeError("the store is not on hold")


c = Cluster(port(12000), *small)
c.put(doc("memo", "The reserve is two million."))
c.perms(add("doc:memo", "viewer", "user:ana"))
if not control:
    copy_disk(c, "permissions-0")
c.perms(add("doc:memo", "viewer", "user:bo"))
assert c.sees("bo", "memo")
c.perms(remove("doc:memo", "viewer", "user:bo"))
if control:
    copy_disk(c, "permissions-0")
c.perms(add("doc:other", "viewer", "user:cy"))
go_back(c, "permissions-0")
c.cli("release")
c.healthy()
r = c.cli("audit", "changes", "doc:memo", check=False)
say(r.text)
finish(
    r.returncode == 0 and "user:bo" not in r.text and "lost" not in r.text,
    f"audit changes exits {r.returncode}; it has bo's grant: {'user:bo' in r.text}",
)
