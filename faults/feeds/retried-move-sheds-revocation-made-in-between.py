"""A feed renames a document into an open folder while the index is down, and its put is refused as `unavailable`. The
document stays in service under its old id, in the board's folder. A person then revokes the temps' access to that
folder, and a temp can no longer read it. The feed repeats its put, as the refusal tells it to, and the temp is
served the text under the new id.

Promise 9 (whoever a revocation or an end keeps from a text when a load moves it stays out; repeating a command and
recovering from a fault lift nothing). With no failed attempt the same put keeps her out, by a departure.

Cause: gateway/write/moves.go carryRestrictions writes both copies to the permission store before the put is staged,
and that store then takes the move for done (Leaving.Arrived). At the repeat, store/permissions/departures_copies.go
hasSetOut is true, and departToNewID returns before it freezes the old path. Walls and levels are copied again;
departures are not.

HOW=end gives the temps' grant an end in place of revoking it. CONTROL=1 leaves out the attempt that fails.
"""

import datetime
import os
import time

from lib import Cluster, add, doc, finish, port, rel, remove, say, within_limits

c = Cluster(port(7400), "--shards", "1", "--gateways", "1")
TEXT = "The board will close the Leeds office in March."


def feed(*rows):
    return c.call("PermissionService/WritePermissions", {"changes": list(rows), "source": "dms"})


def load(line, **more):
    return c.call("DocumentService/PutDocuments", {"documents": [line], "load": {"source": "dms"}, **more}, check=False)


feed(
    add("group:temps", "member", "user:tia"),
    add("group:staff", "member", "user:tia"),
    add("folder:archive", "viewer", "group:staff"),
    add("folder:board", "viewer", "group:temps"),
    add("folder:board", "viewer", "user:sec"),
    add("doc:minutes-7", "parent", "folder:board"),
)
within_limits(load(doc("minutes-7", TEXT)))
assert c.sees("tia", "minutes-7")

feed(add("doc:MIN-7", "parent", "folder:archive"))


def move():
    return load(doc("MIN-7", TEXT, moved_from=["minutes-7"], moved_at="2024-05-01T02:00:00Z"), request_id="night-12")


if not os.environ.get("CONTROL"):
    down = c.names("index")[:2]
    c.kill(*down)
    first = move()
    say("the move, while two of the shard's replicas are down:", first.get("code"), first.get("message", "")[:90])
    c.start(*down)
    c.healthy()
    time.sleep(2)
if not c.sees("sec", "minutes-7"):
    finish(False, "the first attempt has ended the old id, so the text had left before the revocation")

if os.environ.get("HOW") == "end":
    past = (datetime.datetime.now(datetime.UTC) - datetime.timedelta(seconds=5)).strftime("%Y-%m-%dT%H:%M:%SZ")
    c.perms({"add": {**rel("folder:board", "viewer", "group:temps"), "until": past}})
else:
    c.perms(remove("folder:board", "viewer", "group:temps"))
assert not c.sees("tia", "minutes-7") and not c.sees("tia", "MIN-7") and c.sees("sec", "minutes-7")
say("after the revocation the old id is in service, and tia reads neither id")

moved = move()
within_limits(moved)
found = c.texts("tia", "Leeds office", moved["token"], wait=True)
finish(c.sees("tia", "MIN-7") or TEXT in found, f"after the move, the revoked temp finds {found}")
