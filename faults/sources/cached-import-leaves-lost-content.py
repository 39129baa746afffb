"""Every index node has lost the content of some files. An import that has them in its cache as unchanged
doesn't send them, so searches stay partial, and it waits ten minutes for the index before it fails.

Cause: the cache follows the version store, which knows nothing of the loss. CONTROL=1 imports with a new cache.
"""

import contextlib
import os
import subprocess
import time

from lib import ROOT, Cluster, add, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
os.makedirs(ROOT + "/shelf")
write("shelf/memo.md", "The reserve is nine hundred.")
c.perms(add("doc:shelf/memo.md", "viewer", "user:ana"))
c.cli("import", ROOT + "/shelf")
os.utime(ROOT + "/shelf/memo.md", (86400, 86400))
c.cli("import", ROOT + "/shelf")
c.kill("index-0-0")
c.wipe("index-0-0")
c.start("index-0-0")
time.sleep(5)
cache = ("--cache", ROOT + "/new-cache") if os.environ.get("CONTROL") else ()
with contextlib.suppress(subprocess.TimeoutExpired):
    c.cli("import", *cache, ROOT + "/shelf", timeout=12)
    finish(not c.sees("ana", "shelf/memo.md"), "the import has ended")
finish(True, "the import still waits for the content that it has not sent")
