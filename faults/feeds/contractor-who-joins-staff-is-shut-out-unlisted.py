"""A contractor's membership ends by the agency feed's date, and that feed drops the row. He is then taken on as staff,
and the directory adds him to the same group, with a 200. He sees nothing, for good, and `picket lift` has nothing on
him. The same happens when the new row comes from another source's sync (HOW=sync), or from an import of the same
source (HOW=import).

That the end stays is by design. But docs/integrating.md says that "picket lift lists what [the directory] was
refused", and docs/permissions.md that a load "lists what it held back". Cause: a grant under a passed end counts as
granted, and an end is listed only by a sync of the source that owns it, while that has the grant
(store/permissions/ends.go applyWithEnd; ingest/rules/diff.go lack, outlastsGrant). CONTROL=1 has the agency feed's
own sync bring the row, which is listed.
"""

import json
import os
import re
import urllib.error
import urllib.request

from lib import Cluster, add, doc, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
key = re.search(r"\S{30,}", c.cli("key", "create", "--scope", "permissions,lift", "directory").stdout).group(0)


def scim(method, path, body):
    request = urllib.request.Request(
        c.nodes["gateway-0"]["url"] + "/scim/v2" + path,
        json.dumps(body).encode(),
        method=method,
        headers={"Authorization": "Bearer " + key, "Content-Type": "application/scim+json"},
    )
    try:
        return json.loads(
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30).read() or "{}"
        )
    except urllib.error.HTTPError as refusal:
        finish(False, f"refused: {refusal.read()}")


def load(how, source, *rows):
    return c.cli(
        how,
        "--source",
        source,
        write("hr.csv", "object,relation,subject,until\n" + "".join(r + "\n" for r in rows)),
        check=False,
    )


others = ["group:temps,member,user:dee,", "group:temps,member,user:eli,"]
group = "/Groups/" + scim("POST", "/Groups", {"displayName": "claims"})["id"]
load("sync", "agency", "group:claims,member,user:carl,2020-01-01", *others).check_returncode()
load("sync", "agency", *others).check_returncode()
c.perms(add("doc:CLM-1", "viewer", "group:claims"))
c.put(doc("CLM-1", "Water entered the cellar."))
how, row, told = (
    "own" if os.environ.get("CONTROL") else os.environ.get("HOW", "scim"),
    "group:claims,member,user:carl,",
    "",
)
if how == "scim":
    carl = scim("POST", "/Users", {"userName": "carl", "active": True})["id"]
    scim("PATCH", group, {"Operations": [{"op": "add", "path": "members", "value": [{"value": carl}]}]})
else:
    told = load("import" if how == "import" else "sync", "staff" if how == "sync" else "agency", row, *others).text
reads, is_listed = c.sees("carl", "CLM-1"), "user:carl" in c.cli("lift").text + told
finish(not reads and not is_listed, f"carl reads: {reads}; he is listed: {is_listed}")
