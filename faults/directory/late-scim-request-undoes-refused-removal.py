"""Promise 8 (W10); docs/integrating.md: "A request's removals and deactivations are applied even if the rest of it is
refused". Gateway 0 stalls with two SCIM requests: add Ben to a group, and activate Cy. The directory gives up, behind a
proxy that keeps its connections. At gateway 1 it puts the group without Ben, and Cy as inactive, each with a name that
is taken (409). Gateway 0 wakes, and both read.

With CONTROL=1 the names are free.
"""

import http.client
import json
import os
import time

from lib import Cluster, add, doc, finish, port, say

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(11000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "2")
KEY = c.call("CredentialService/CreateKey", {"name": "directory", "scopes": ["permissions", "lift"]})["secret"]


def send(method, path, body, gw=1):
    h = http.client.HTTPConnection(c.nodes[f"gateway-{gw}"]["url"].split("//")[1], timeout=40)
    h.request(
        method,
        "/scim/v2/" + path,
        json.dumps(body),
        {"Authorization": "Bearer " + KEY, "Content-Type": "application/json"},
    )
    return h


def create(kind, **body):
    return json.loads(send("POST", kind, body).getresponse().read())["id"]


def patch(op, path, value):
    return {"Operations": [{"op": op, "path": path, "value": value}]}


def readers():
    return [name for name in ("ben", "cy") if c.sees(name, "claim", gw=1)]


ben, cy = create("Users", userName="ben", active=True), create("Users", userName="cy", active=False)
claims, _ = create("Groups", displayName="claims"), create("Groups", displayName="motor")
c.put(doc("claim", "The claim file."))
c.perms(add("doc:claim", "viewer", "group:claims"), add("doc:claim", "viewer", "user:cy"))
time.sleep(1)
c.pause("gateway-0")
late = [
    send("PATCH", "Groups/" + claims, patch("add", "members", [{"value": ben}]), gw=0),
    send("PATCH", "Users/" + cy, patch("replace", "active", True), gw=0),
]
time.sleep(3)
say(
    send("PUT", "Groups/" + claims, {"displayName": "claims" if CONTROL else "motor", "members": []})
    .getresponse()
    .status
)
say(send("PUT", "Users/" + cy, {"userName": "cy" if CONTROL else "ben", "active": False}).getresponse().status)
assert not readers()
time.sleep(1)
c.resume("gateway-0")
say("the late requests:", [h.getresponse().status for h in late])
time.sleep(1)
finish(readers(), f"the directory's last word was that neither reads, and these do: {readers()}")
