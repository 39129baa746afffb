"""D1, D6, O4. docs/stores.md: "Each replica scrubs [its databases], or reads them back"; "A store loses nothing with
one empty, old or damaged disk at a time, until picket status is healthy again."

Pebble begins a new write-ahead log at 256 KB, 512 KB, 1 MB and so on, and flushes none of the closed ones until they
come to 8 MB. Until then they are the log's only copy on that disk. The scrub and the watch for deletion look only at
the open one. So one replica's disk gets a flipped bit in a closed log, and picket status stays healthy for as long as
you like. Later another's does, and status stays healthy. Then the power fails: both replicas are found damaged and the
store is down until accept-loss. (With DISKS=3 it happens to the third too, and the acknowledged writes are on no disk.)

CONTROL=1 flips the bit in the open log. The scrub finds it, the replica is repaired, and the restart needs nobody.
"""

import glob
import os
import time

from lib import Cluster, add, doc, finish, port, say

c = Cluster(port(12300), "--shards", "1", "--replicas", "1", "--gateways", "1")
STORE = c.names("permissions")
c.put(doc("memo", "The reserve is two million."))
for i in range(25):
    c.perms(*[add(f"doc:d{i}-{j}", "viewer", f"user:u{j}") for j in range(500)])
c.perms(add("doc:memo", "viewer", "user:ana"))
c.healthy()
for n in STORE[: int(os.environ.get("DISKS", 2))]:
    logs = sorted(glob.glob(c.data(n) + "/replica/log/*.log"))
    if len(logs) < 2 and not os.environ.get("CONTROL"):
        finish(False, "no closed log is left unflushed")
    name = logs[-1 if os.environ.get("CONTROL") else 0]
    with open(name, "r+b") as f:
        f.seek(50_000)
        b = f.read(1)
        f.seek(50_000)
        f.write(bytes([b[0] ^ 4]))
    time.sleep(25)  # two scrubs
    c.healthy()
    say(
        f"{n}: a bit of {os.path.basename(name)} flipped; status is healthy; repaired: "
        f"{bool(glob.glob(c.data(n) + '/**/damaged-*', recursive=True))}"
    )
c.kill(*STORE)
c.start(*STORE)
status = c.cli("status", "--wait", "25s", check=False)
if status.returncode:
    say(status.text)
answer = c.get("ana", "memo")
finish("document" not in answer, f"after the restart, ana's read answers: {answer.get('message', 'the document')}")
