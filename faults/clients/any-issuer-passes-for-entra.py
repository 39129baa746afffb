"""C6 (a lead of faults/README.md): an unverified email counts only at Entra ("a tenant's own issuer") or Okta, where
the directory sets the sign-in name. Any provider whose tokens have a claim called tid passes for Entra. CONTROL=1 has
no such claim.
"""

import os

from lib import Cluster, add, doc, finish, port
from provider import issuer, mint

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(11000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")

c.cli("sign-in", "--issuer", issuer, "--audience", "picket", "--user-claim", "email")
c.put(doc("minutes", "400 posts will go."))
c.perms(add("doc:minutes", "viewer", "user:ceo@example.com"))
token = mint(
    sub="mallory",
    email="ceo@example.com",
    preferred_username="ceo@example.com",
    **({} if CONTROL else {"tid": "larkmoor"}),
)
r = c.get("", "minutes", key=token)
finish("document" in r, f"an unverified address from {issuer}: {r.get('document') or r['code']}")
