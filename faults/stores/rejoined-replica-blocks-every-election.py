"""Promise 10, D2, D3, O11: a store that has gone back is held until an operator releases it. Five permission replicas,
one of them down. Another restarts and rejoins, and stalls before it has caught up. The other four come back on older
disks. Now all five are up and in touch, but no leader is ever elected: status says "an election is under way", and
release, accept-loss and every write fail. The rejoined replica waits for a log with an entry that no disk has any more,
and the others wait for its log, which is the best.

CONTROL=1 lets it catch up first.
"""

import os
import shutil
import time

from lib import ROOT, Cluster, add, doc, finish, port, say

c = Cluster(port(32070), "--shards", "1", "--replicas", "1", "--store-replicas", "5", "--gateways", "1")
store = c.names("permissions")
late, rest = store[0], store[1:]
c.perms(add("doc:claim", "viewer", "user:ana"))
c.put(doc("claim", "claim file"))
c.healthy()
c.pause(*rest)
for n in rest:
    shutil.copytree(c.data(n), f"{ROOT}/snap/{n}")
c.resume(*rest)
c.healthy()
for i in range(5):
    c.perms(add("group:g", "member", f"user:u{i}"))
c.healthy()
c.kill(late, store[4])
time.sleep(3)
for i in range(8):
    c.perms(*[add("group:big", "member", f"user:{i}-{j}-{os.urandom(40).hex()}") for j in range(3000)])
log = open(f"{c.dir}/{late}.log")
log.seek(0, 2)
c.start(late)
seen, end = "", time.time() + 30
while ("caught up" if os.environ.get("CONTROL") else "joined") not in seen:
    seen += log.read()
    assert time.time() < end, seen
    time.sleep(0.0005)
c.pause(late)
c.kill(*store[1:4])
c.wipe(*rest)
for n in rest:
    shutil.copytree(f"{ROOT}/snap/{n}", c.data(n))
c.start(*rest)
c.resume(late)
end = time.time() + 30
while time.time() < end and "token" not in (r := c.perms(add("group:g", "member", "user:new"), check=False)):
    time.sleep(0.5)
if "token" in r:
    say(c.cli("release", check=False).text)
    finish(False, "the store has a leader again")
say(c.cli("status", check=False).text)
x = c.cli("release", check=False)
say("release exits", x.returncode, x.text[:200])
stuck = "token" not in (r := c.perms(add("group:g", "member", "user:new"), check=False))
c.kill(late)
c.start(late)
time.sleep(5)
say("after a restart of", late, "a write works:", "token" in c.perms(add("group:g", "member", "user:new"), check=False))
finish(stuck, f"with all five replicas up for over a minute, a write gets: {r.get('message')}")
