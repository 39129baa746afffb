"""Once a broad group was revoked on a top folder, a move between two of its subfolders hides the file from everybody.

ana reads both subfolders, by the top folder's grant to her team, and loses the document (V1).

Cause: store/permissions/exclusions.go possibleOverlaps walls off the whole group. CONTROL=1 never had the broad
grant.
"""

import os

from lib import Cluster, doc, finish, port, say, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def move(to):
    say(
        c.cli(
            "sync",
            write(
                "acl.csv",
                f"""object,relation,subject
doc:d,parent,folder:{to}
folder:new,parent,folder:claims
folder:settled,parent,folder:claims
folder:claims,viewer,group:claims
folder:settled,viewer,group:seniors
group:claims,member,user:ana
group:seniors,member,user:ana
group:everyone,member,user:ana
""",
            ),
        ).text
    )


c.put(doc("d", "The hull is covered."))
move("new")
if not os.environ.get("CONTROL"):
    for verb in "grant", "revoke":
        c.cli(verb, "folder:claims", "viewer", "group:everyone")
assert c.sees("ana", "d")
move("settled")
finish(not c.sees("ana", "d"), f"ana, who views both places, reads: {c.sees('ana', 'd')}")
