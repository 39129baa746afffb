"""A reviewer lists a held folder, and releases it. Between the check of that answer and its commit, another file is put
into the folder. It is released too, although the reviewer never saw it, and whoever the folder's wall kept out is
served it.

Promise: a release is refused if a held folder has other documents than were listed (docs/reference/review.md). Cause:
questions/service.go, AnswerQuestion, checks the contents before its two commits, and neither store checks them again.
It needs strace, to slow the version store's disk. CONTROL=1 moves the file before the release, which is then refused.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib import PROCESSES, ROOT, Cluster, add, doc, finish, port, write

CONTROL = os.environ.get("CONTROL")
c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.perms(add("folder:files", "viewer", "user:ana"))
write("files/hr/pay.txt", "Pay rises are frozen until the spring.")
canteen = write("files/hr/canteen.txt", "The canteen opens at noon on weekdays.")
c.cli("import", "--folders", ROOT + "/files")
c.perms(add("folder:files/hr", "blocked", "user:ana"))
os.renames(canteen, ROOT + "/files/new/canteen.txt")
c.cli("import", "--folders", ROOT + "/files")
c.put(doc("dismissal", "Ana will be dismissed in June."))
listed = c.cli("review").text
assert "folder:files/new" in listed and "dismissal" not in listed


def enter() -> None:
    c.perms(add("doc:dismissal", "parent", "folder:files/new"))
    assert not c.sees("ana", "dismissal")


if CONTROL:
    enter()
trace = write("trace", "")
slow = ["-e", "trace=pwrite64,write,fdatasync", "-e", "inject=fdatasync:delay_enter=2s", "-s", "2000", "-o", trace]
strace = subprocess.Popen(["strace", "-f", *slow, "-p", str(c.processes["versions-0"].pid)], stderr=subprocess.PIPE)
PROCESSES.insert(0, strace)
assert strace.stderr and b"attached" in strace.stderr.readline()
request = {"name": "folder:files/new", "verdict": "VERDICT_RELEASE"}
release = ThreadPoolExecutor().submit(c.call, "ReviewService/AnswerQuestion", request, check=False)
while (
    not release.done() and "folder:files/new" not in Path(trace).read_text()
):  # the answer is checked, and being logged
    time.sleep(0.01)
if not CONTROL:
    enter()
strace.terminate()
outcome = release.result().get("message", "it is done")
finish(c.sees("ana", "dismissal"), f"the release says: {outcome}; ana finds {c.texts('ana', 'dismissed')}")
