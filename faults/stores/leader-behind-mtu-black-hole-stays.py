"""docs/stores.md: a leader that a gateway's large packets stop reaching is replaced in about eight seconds.

With the usual MTU of 1,500, packets over 1,400 bytes stop reaching the permission store's leader, as behind
a tunnel. It is never replaced, since the probe's own connection can't finish its handshake. Revocations fail for good.

It needs nft and a network namespace of its own. With CONTROL=1 the MTU is 9,000, and packets over 4,000 are dropped.
"""

import os
import subprocess
import threading
import time

from lib import Cluster, add, doc, finish, port, remove, say

MTU, LARGEST = ("9000", 4000) if os.environ.get("CONTROL") else ("1500", 1400)
subprocess.run(["ip", "link", "set", "lo", "mtu", MTU, "gso_max_size", MTU, "gso_max_segs", "1"], check=True)
c = Cluster(port(23000), "--shards", "1", "--replicas", "1")
c.put(doc("claim", "The claim file."))
c.perms(*[add("doc:claim", "viewer", f"user:u{i}") for i in range(200)])
rows = [row.split() for row in c.healthy().text.splitlines() if row.startswith("permissions")]
address = next(row[1] for row in rows if "leader" in row)
rules = f"""table ip cut {{ chain c {{ type filter hook input priority 0;
    tcp dport {address.split(":")[1]} meta length > {LARGEST} drop; }}; }}
"""
subprocess.run(["nft", "-f", "-"], text=True, check=True, input=rules)
end = time.time() + 40


def grant():
    """Repeats one write until it is saved, as a client would."""
    changes = [add(f"doc:{os.urandom(12).hex()}", "viewer", "user:bo") for _ in range(200)]
    body = {"changes": changes, "request_id": "grants"}
    while "token" not in c.call("PermissionService/WritePermissions", body, check=False) and time.time() < end:
        pass


threading.Thread(target=grant, daemon=True).start()
time.sleep(0.5)
outcomes = []
while time.time() < end:
    began = time.time()
    reply = c.perms(remove("doc:claim", "viewer", f"user:u{len(outcomes)}"), check=False)
    outcomes.append((reply.get("code", "ok"), round(time.time() - began, 1)))
    time.sleep(0.5)
say(outcomes[:10], reply.get("message", ""))
failed = sum(code != "ok" for code, _ in outcomes)
subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
leads = any(address in row and "leader" in row for row in c.cli("status", check=False).text.splitlines())
finish(failed > 1, f"{failed} of {len(outcomes)} revocations failed in 40 s; that replica still leads: {leads}")
