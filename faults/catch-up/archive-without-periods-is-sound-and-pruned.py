"""archive verify calls an archive sound that has lost the record of its periods, or has it damaged.

After a recovery, archive start then takes the default --keep of 7 days in place of 30, and so deletes the rest.
Cause: nothing checks periods-1/, and its absence passes for an archive of 0.3.0. CONTROL=1 loses nothing.
"""

import os
import shutil
import subprocess

from lib import PICKET, ROOT, Cluster, doc, finish, port, say

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
url, key = f"file://{ROOT}/archive", ("--key-file", os.path.join(ROOT, "key"))
old = Cluster(port(7400), *SMALL, name="old")
new = Cluster(port(7400) + 50, *SMALL, name="new")
old.put(doc("memo", "The merger closes on Friday."))
old.cli("archive", "start", url, *key, "--keep", "720h")
old.kill(*old.nodes)
if not os.environ.get("CONTROL"):
    shutil.rmtree(f"{ROOT}/archive/periods-1", ignore_errors=True)
verify = subprocess.run([PICKET, "archive", "verify", url, *key], capture_output=True, text=True)
say(verify.stdout + verify.stderr)
new.cli("restore", url, *key)
new.cli("release", "--accept-gap")
new.healthy()
start = new.cli("archive", "start", url, *key, check=False)
finish(not verify.returncode and not start.returncode and "720h" not in start.text, start.text.splitlines()[-1])
