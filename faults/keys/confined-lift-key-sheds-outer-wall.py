"""Rank 3: a key with a prefix and the scope lift moves its document out of a folder outside the prefix, and so sheds
that folder's wall.

Promise (credentials.md): it changes nothing outside its prefix. Cause: store/permissions/keep.go, keepsWalls, asks
only for the scope. CONTROL=1 has no lift.
"""

import os

from lib import Cluster, add, doc, finish, port

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1"
c = Cluster(port(21000), *SMALL)
c.put(doc("marine/hull", "rust"))
c.perms(
    add("doc:marine/hull", "viewer", "user:ben"),
    add("doc:marine/hull", "parent", "folder:legal"),
    add("folder:legal", "blocked", "user:ben"),
    add("folder:marine/open", "viewer", "user:ben"),
)
key = c.cli(
    "key", "create", "--scope", "permissions" + ("" if CONTROL else ",lift"), "--prefix", "marine/", "marine"
).stdout.strip()
c.perms(add("doc:marine/hull", "parent", "folder:marine/open"), key=key, check=False)
finish(c.sees("ben", "marine/hull"), "the walled user reads the document")
