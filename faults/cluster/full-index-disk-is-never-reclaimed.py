"""An index node whose disk something else has filled frees nothing when half of its documents go, and refuses all
puts.

L7: a nearly full index node "recovers; space is reclaimed unaided". Another file, such as a log, leaves 10 MiB free.
Half of 200 MiB of documents are then retracted, or moved by `picket shard add`. It needs root and mkfs.ext4.
Cause: index/blobstore/upkeep.go compact frees a 64 MiB file only once all of its live half is copied. It uses up the
last space and fails. erase.go has zeroed the garbage, but gives no block back.
CONTROL=1 leaves 54 MiB, which is also too little for a put.
"""

import atexit
import json
import os
import subprocess
import time

from lib import ROOT, Cluster, doc, finish, port, say

c = Cluster(port(21000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", start=False)
config = json.load(open(c.dir + "/cluster.json"))
config["settings"].update(staging_epoch="2s")
json.dump(config, open(c.dir + "/cluster.json", "w"))


def sh(*a: str) -> None:
    subprocess.run(a, check=True)


at, image = c.data("index-0-0"), os.path.join(ROOT, "disk")
os.makedirs(at)
sh("truncate", "-s", "1G", image)
sh("mkfs.ext4", "-qm0", image)
sh("mount", "-o", "loop", image, at)
atexit.register(sh, "umount", "-l", at)


def free() -> int:
    v = os.statvfs(at)
    return v.f_bavail * v.f_bsize >> 20


c.start(*c.nodes)
c.healthy()
ids = [f"d{i}" for i in range(4300)]
for i in range(0, len(ids), 100):
    c.put(*[doc(d, *[f"Clause {k} of {d}. " + "-" * 9000 for k in range(5)]) for d in ids[i : i + 100]])
sh("fallocate", "-l", f"{free() - (54 if os.environ.get('CONTROL') else 10)}M", at + "/other")
assert "code" in c.put(doc("new", "A new claim."), check=False)
c.call("DocumentService/RetractDocuments", {"retractions": [{"document_id": d} for d in ids[::2]]})
for _ in range(80):
    time.sleep(1)
    reply = c.put(doc("new", "A new claim."), check=False)
    if "token" in reply:
        break
say(c.cli("status", check=False).text)
finish("code" in reply, f"{free()} MiB are free after 90 MiB were retracted; a put: {reply.get('message', 'saved')}")
