"""After `restore --to` or a late catch-up, a wall or suspension of a directory's user misses her other spelling, and
she reads on.

The claims system grants to user:ana@x.com, which is also what she signs in as. The directory provisions her as
Ana@x.com, after the time that is later restored, and Picket links the two spellings. After the recovery the
directory's record of her is there, but the link is not. A person now walls user:Ana@x.com off a claim (HOW=suspend:
suspends her; HOW=group: the directory puts her in a walled group). That is acknowledged, and ana@x.com is still
served the claim. HOW=catch-up does it with a backup and a late catch-up. No check line is listed. CONTROL=1 restores
a time after she was provisioned.

Promises: r/scim "For a user, what closes one closes all"; I6; P9 (a recovery lifts no restriction); C7. Cause:
backup/restrictions_records.go listRecords walks permissions.IsAboutNames, which includes spellingPrefix, but lists
only what ParseForward accepts, so spelling links are dropped while keys.Directory is carried. Nothing makes the link
again: findSpelling links only when a rule names the OTHER spelling, and scim's followUser only for a new name or a
(de)activation.
"""

import datetime
import http.client
import json
import os
import time

from lib import ROOT, Cluster, add, doc, finish, port, say, within_limits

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


old.put(doc("claim", "Water entered the cellar."), doc("merger", "The merger closes in May."))
staff, deal = group(old, "staff"), group(old, "other-side")
old.perms(
    add("doc:claim", "viewer", "user:ana@x.com"),
    add("doc:merger", "viewer", "user:ana@x.com"),
    add("doc:merger", "blocked", "group:other-side"),
)
old.cli("archive", "start", URL, "--key-file", KEYFILE)


def mark():
    old.cli("backup", ROOT + "/backup")
    return now()


if not CONTROL:
    t = mark()
ana = user(old, "Ana@x.com")
patch(old, "Groups", staff, "add", "members", [{"value": ana}])
if CONTROL:
    t = mark()
time.sleep(3)
old.stop(*old.nodes)
if HOW == "catch-up":
    new.cli("restore", ROOT + "/backup")
    new.cli("release", "--accept-gap")
    say(new.cli("catch-up", old.dir + "/data", "--allow-unrecovered").text)
else:
    say(new.cli("restore", URL, "--key-file", KEYFILE, "--to", t).text)
    new.cli("release", "--accept-gap")
assert scim(new, "GET", "/Users/" + ana)["userName"] == "Ana@x.com"
target = "merger" if HOW == "group" else "claim"
assert new.sees("ana@x.com", target)
if HOW == "group":
    patch(new, "Groups", deal, "add", "members", [{"value": ana}])
elif HOW == "suspend":
    say(new.cli("suspend", "user:Ana@x.com").text)
else:
    within_limits(new.perms(add("doc:claim", "blocked", "user:Ana@x.com"), check=False))
sees = new.sees("ana@x.com", target)
finish(sees, f"user:Ana@x.com is closed out of {target}, and ana@x.com " + ("is still served it" if sees else "is too"))
