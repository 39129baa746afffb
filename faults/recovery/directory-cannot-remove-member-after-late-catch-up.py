"""After a late catch-up, a user whom the directory has taken out of a group keeps its documents, and no whole list or
deletion of the group removes her.

The directory removes ana from `claims` (acknowledged) after the backup. The site is lost, the backup is restored and
released, and the directory renames her to anna. Then the old disks are caught up. The removal is in no line of the
list; check lines say to "have the directory provision again", and to repeat "any restriction" under the new name,
without naming one. The directory provisions again: its PUT of the group without her gets 200, and GET shows no such
member. She reads on, as a member from the source scim, even after the directory has DELETED the group. CONTROL=1
leaves out the rename.

Promises: I5 (each SCIM change is in force before its reply), r/scim (a group is deleted: the members lose its
grants), B7, P9. Cause: backup/restrictions_records.go listRecords copies the old cluster's deletion of SCIM's index
key m/GROUP/USER, although it keeps this cluster's record of the user and the membership under her new name (the old
name's is gone on both sides, so nothing is revoked). scim/directory.go removeMembers and remove find members only by
those keys, so the membership has become invisible to the directory.
"""

import http.client
import json
import os

from lib import ROOT, Cluster, add, doc, finish, port, say

CONTROL, HOW = bool(os.environ.get("CONTROL")), os.environ.get("HOW", "")
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
old, new = Cluster(port(11000), *SMALL, name="old"), Cluster(port(11000) + 100, *SMALL, name="new")
KEY = old.cli("key", "create", "--scope", "permissions,lift", "directory").stdout.strip()


def scim(c, method, path, body=None):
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
    assert r.status < 300, (method, path, r.status, data)
    return json.loads(data) if data else {}


def user(c, name):
    return scim(c, "POST", "/Users", {"userName": name, "active": True})["id"]


def group(c, name, *ids):
    return scim(c, "POST", "/Groups", {"displayName": name, "members": [{"value": i} for i in ids]})["id"]


def patch(c, kind, id, op, path, value):
    return scim(c, "PATCH", f"/{kind}/{id}", {"Operations": [{"op": op, "path": path, "value": value}]})


old.put(doc("claim", "Water entered the cellar."))
ana, bob = user(old, "ana"), user(old, "bob")
claims = group(old, "claims", ana, bob)
old.perms(add("doc:claim", "viewer", "group:claims"))
old.cli("backup", ROOT + "/backup")
patch(old, "Groups", claims, "remove", "members", [{"value": ana}])
assert not old.sees("ana", "claim")
old.stop(*old.nodes)
new.cli("restore", ROOT + "/backup")
new.cli("release", "--accept-gap")
name = "ana" if CONTROL else "anna"
if not CONTROL:
    patch(new, "Users", ana, "replace", "userName", name)
r = new.cli("catch-up", old.dir + "/data", check=False)
say(r.text)
listed = new.dir + "/missing-restrictions.jsonl"
if r.returncode:
    lines = [line for line in open(listed) if json.loads(line).get("kind") != "check"]
    with open(listed, "w") as f:
        f.writelines(lines)
    new.cli("catch-up", "--apply", listed)
    new.cli("release", "--accept-gap")
for id, n in ((ana, name), (bob, "bob")):
    scim(new, "PUT", "/Users/" + id, {"userName": n, "active": True})
scim(new, "PUT", "/Groups/" + claims, {"displayName": "claims", "members": [{"value": bob}]})
assert [m["value"] for m in scim(new, "GET", "/Groups/" + claims)["members"]] == [bob] and new.sees("bob", "claim")
after_put = new.sees(name, "claim")
scim(new, "DELETE", "/Groups/" + claims)
assert not new.sees("bob", "claim")
after_delete = new.sees(name, "claim")
finish(
    after_put or after_delete,
    f"{name} reads the claim after a whole list without her: {after_put}; after the group's deletion: {after_delete}",
)
