"""A feed's key, which has `lift` as the manual asks for an authoritative sync or SCIM, names its source `connect`. It
can then put anybody in a share's group of readers, and give the share's lease no end. Both rows are stored as the
connector's own.

Promise 12: nobody is served a connected file who could not open it, and a source that lags serves nothing; "Only the
connector may open its own rules, or put anybody in its groups" (docs/connect.md). Cause: writer.isConnector goes by
the request's source and the scope lift (store/permissions/connected.go). The admin key writes the rows that a
connector would. CONTROL=1 names the source `hr`.
"""

import datetime
import os
import time

from lib import Cluster, add, doc, finish, port, rel

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
EVERYONE, LEASE, READERS, FILE = (
    "group:connect-sid:S-1-1-0",
    "group:connect:files",
    "group:connect:files:any:0123",
    "files/claim.txt",
)


def write(source, *changes, **k):
    return c.call(
        "PermissionService/WritePermissions", {"source": source, "changes": changes, "allow_unknown": True}, **k
    )


c.put(doc(FILE, "Water in the cellar."))
write(
    "connect",
    add(EVERYONE, "member", "user:ana"),
    add(EVERYONE, "member", "user:bo"),
    add(READERS, "member", "user:bo"),
    add("doc:" + FILE, "parent", "folder:files"),
    add("doc:" + FILE, "requires", READERS),
    add("folder:files", "viewer", LEASE),
    add("folder:files", "requires", LEASE),
)
key = c.cli("key", "create", "--scope", "permissions,lift", "hr").stdout.split()[0]
end = time.time() + 8
write(
    "connect.files",
    {
        "add": {
            **rel(LEASE, "member", EVERYONE),
            "until": datetime.datetime.fromtimestamp(end, datetime.UTC).isoformat(),
        }
    },
)
assert c.sees("bo", FILE) and not c.sees("ana", FILE)
is_control = os.environ.get("CONTROL")
write("hr" if is_control else "connect", add(READERS, "member", "user:ana"), key=key, check=False)
lets_in = c.sees("ana", FILE)
write(
    "hr" if is_control else "connect.files",
    {"add": {**rel(LEASE, "member", EVERYONE), "never_ends": True}},
    key=key,
    check=False,
)
time.sleep(max(0, end + 1 - time.time()))
outlasts = c.sees("bo", FILE)
finish(
    lets_in or outlasts,
    f"a user whom the share refuses is served: {lets_in}; the share is served after its lease's end: {outlasts}",
)
