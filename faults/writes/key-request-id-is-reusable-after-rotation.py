"""W2: a request_id with another body is invalid_argument. After `rotate secret`, CreateKey takes it and makes a second
key.

CONTROL=1 leaves the rotation out.
"""

import os

from lib import Cluster, finish, port

c = Cluster(port(8240), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def create(name, scope):
    return c.call(
        "CredentialService/CreateKey",
        {"name": name, "scopes": [scope], "request_id": "7f3a9c1e5b2d4f60a1b2"},
        check=False,
    )


first = create("portal", "search")
assert "secret" in first, first
if not os.environ.get("CONTROL"):
    c.cli("rotate", "secret")
again = create("portal", "search")
assert again["secret"] == first["secret"], (first, again)
other = create("portal-two", "search")
finish("secret" in other, "the same request_id with another name: " + other.get("code", "a second key was made"))
