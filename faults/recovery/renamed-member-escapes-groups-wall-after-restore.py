"""After `restore --to`, a renamed user whom the directory puts in a group is not behind that group's new walls.

Ana leaves `deal-team` by SCIM after the time that is later restored, so the restore repeats that as a person's
revocation. Later the directory renames her, and puts her back in the team (204). The membership is held back, as
documented, but it brings no walls either: a wall that is then put on group:deal-team doesn't hold for her, and she
reads the walled file, though no person ever took her out of the team. CONTROL=1 leaves out the rename;
HOW=no-restore stays in the old cluster. Both keep her out.

Promises: r/backup "If the feed repeats it ... that is held back, and brings only the walls and level of the folder
or group"; C7; P9. Cause (by reading): backup/restrictions_facts.go listLeftByFeeds marks the feed's wish in the old
name's pin as Restricts. The rename (store/permissions/carry.go, slot.carryRevocation) gives the new name a bare
revocation without that wish.
"""

import datetime
import http.client
import json
import os
import time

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


URL, KEYFILE = "file://" + ROOT + "/archive", ROOT + "/archive.key"


def now():
    time.sleep(1.5)
    t = datetime.datetime.now(datetime.UTC).isoformat()
    time.sleep(1.5)
    return t


old.put(doc("bid", "The other side bids nine million."))
ana = user(old, "ana")
team, staff = group(old, "deal-team", ana), group(old, "staff", ana)
old.perms(add("doc:bid", "viewer", "group:staff"))
old.cli("archive", "start", URL, "--key-file", KEYFILE)
t = now()
patch(old, "Groups", team, "remove", "members", [{"value": ana}])
time.sleep(3)
c = old
if HOW != "no-restore":
    old.stop(*old.nodes)
    c = new
    say(new.cli("restore", URL, "--key-file", KEYFILE, "--to", t).text)
    new.cli("release", "--accept-gap")
name = "ana" if CONTROL else "anna"
if not CONTROL:
    patch(c, "Users", ana, "replace", "userName", name)
patch(c, "Groups", team, "add", "members", [{"value": ana}])
assert c.sees(name, "bid") and scim(c, "GET", "/Groups/" + team)["members"][0]["value"] == ana
c.perms(add("doc:bid", "blocked", "group:deal-team"))
sees = c.sees(name, "bid")
finish(
    sees,
    f"the directory has {name} in deal-team, which is walled off the bid, and she "
    + ("is served it" if sees else "is kept out"),
)
