"""A one-replica cluster, and a directory that calls its SCIM endpoint with a key of the documented scopes."""

import http.client
import json
import os

from lib import Cluster, finish, port

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(11000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def new_key(name, *scopes):
    return c.call("CredentialService/CreateKey", {"name": name, "scopes": list(scopes)})["secret"]


KEY = new_key("directory", "permissions", "lift")


def scim(method, path, body=None):
    h = http.client.HTTPConnection(c.nodes["gateway-0"]["url"].split("//")[1], timeout=40)
    h.request(
        method,
        "/scim/v2" + path,
        body and json.dumps(body),
        {"Authorization": "Bearer " + KEY, "Content-Type": "application/scim+json"},
    )
    r = h.getresponse()
    data = r.read()
    h.close()
    return r.status, json.loads(data) if data else {}


def must(reply):
    if reply[0] in (400, 409):
        finish(False, f"refused: {reply[1]}")
    assert reply[0] < 300, reply
    return reply[1]


def user(name):
    return must(scim("POST", "/Users", {"userName": name, "active": True}))["id"]


def group(name, *ids):
    return must(scim("POST", "/Groups", {"displayName": name, "members": [{"value": i} for i in ids]}))["id"]
