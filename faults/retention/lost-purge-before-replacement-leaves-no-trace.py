"""Promises 9 and 11. A document is purged, and then replaced by a cleaned text. The version store goes back to before
both. `release` takes the erased version for a replaced one, so a plain put of the purged text is served.
CONTROL=1 has no replacement.
"""

import json
import os
import shutil
import time

from lib import ROOT, Cluster, add, doc, finish, port, say

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def reads(user, id):
    return json.dumps(c.get(user, id).get("document", {}), ensure_ascii=False)


c = Cluster(port(23000), *SMALL)
claim = doc("claim", "Mr Quill was treated for a heart condition.")
c.perms(add("doc:claim", "viewer", "user:ana"))
c.put(claim)
c.pause("versions-0")
shutil.copytree(c.data("versions-0"), ROOT + "/old")
c.resume("versions-0")
c.cli("purge", "claim")
if not CONTROL:
    c.put(doc("claim", "The medical details have been removed.", reinstate=True))
    assert "code" in c.put(claim, check=False), "the purged text must be refused"
c.healthy()
c.kill("versions-0")
c.wipe("versions-0")
os.rename(ROOT + "/old", c.data("versions-0"))
c.start("versions-0")
for _ in range(100):
    if "picket release" in c.cli("status", check=False).text:
        break
    time.sleep(0.3)
say(c.cli("release").text)
r = c.put(claim, check=False)
finish("heart" in reads("ana", "claim"), f"a plain put of the purged text got {r.get('code', 'a token')}")
