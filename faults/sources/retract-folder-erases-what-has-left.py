"""`retract --folder` retracts, and so erases, a document that left the folder and was edited after its listing.

Promise: B9. A slow reader of the command's output holds it between listing and writing. Cause: retractUnchanged
(cmd/picket/retract_selection.go) checks no folder, and a version only with a condition.
CONTROL=1 moves it before the command starts.
"""

import fcntl
import os
import subprocess

from lib import PICKET, PROCESSES, Cluster, add, doc, finish, port

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CONTROL = os.environ.get("CONTROL")
ids = [f"claims/motor/2019/claim-{i:05}" for i in range(400)]
c.perms(add("folder:open", "viewer", "user:ana"), *(add("doc:" + d, "parent", "folder:closed") for d in ids))
c.put(*(doc(d, f"The file of {d}.") for d in ids))


def reopen():
    c.perms(add("doc:" + ids[0], "parent", "folder:open"))
    return "token" in c.put(doc(ids[0], "New evidence has come."), check=False) and c.sees("ana", ids[0])


reopened = CONTROL and reopen()
out, into = os.pipe()
fcntl.fcntl(into, fcntl.F_SETPIPE_SZ, 4096)
PROCESSES.append(subprocess.Popen([PICKET, "retract", "--dir", c.dir, "--folder", "closed"], stdout=into))
os.close(into)
os.read(out, 1)
reopened = reopened or reopen()
while os.read(out, 4096):
    pass
code = PROCESSES[-1].wait()
finish(reopened and not c.sees("ana", ids[0]), f"exit {code}; a version that never lay in the folder is retracted")
