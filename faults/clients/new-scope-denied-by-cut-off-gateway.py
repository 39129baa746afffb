"""C3, W16: rescoping a key holds for every later call, everywhere; a gateway without a majority answers `unavailable`.

A key is given the scope `documents`, which gateway-0 misses, and then that gateway can't reach the permission store. It
judges by its old copy, and answers the key's retraction with `permission_denied`. That is final: no client repeats it,
or tries another gateway.

CONTROL=1 lets the gateway hear of the scope first.
"""

import os
import time

from lib import Cluster, add, doc, finish, port

c = Cluster(port(11000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "2")
key = c.call("CredentialService/CreateKey", {"name": "legal", "scopes": ["search"]})["secret"]
c.put(doc("home", "Flood is covered."))
c.search("ana", "flood", key=key)
control = os.environ.get("CONTROL")
if not control:
    c.pause("gateway-0")
for i in range(5):
    c.perms(add("doc:home", "viewer", f"user:u{i}"), gw=1)
    time.sleep(0.2)
c.call("CredentialService/SetKeyScopes", {"name": "legal", "scopes": ["search", "documents"]}, gw=1)
if control:
    c.search("ana", "flood", key=key)
c.pause("permissions-0")
c.resume("gateway-0")
time.sleep(1)
answer = c.retract("home", key=key, check=False)
finish(answer.get("code") == "permission_denied", f"{answer.get('code')}: {answer.get('message')}")
