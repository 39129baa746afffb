"""A folder goes through staging to an open folder and back. Its viewer, whose end is years away, stays walled off.

limiting-access.md: the wall "ends when it is put back". Cause: store/permissions/exclusions_moves.go keepOut ties
the wall for a thing's own end to the last folder only. CONTROL=1 leaves out staging.
"""

import os

from lib import Cluster, doc, finish, port, say, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.put(doc("a", "The hull is covered."))
for night, folder in enumerate(["live", *([] if os.environ.get("CONTROL") else ["staging"]), "open", "live"]):
    say(
        c.cli(
            "sync",
            write(
                "acl.csv",
                f"""object,relation,subject,until
doc:news,viewer,user:u{night},
folder:job,parent,folder:{folder},
doc:a,parent,folder:job,
folder:job,viewer,user:carl,2099-01-01
folder:open,viewer,user:carl,
""",
            ),
        ).text
    )
finish(not c.sees("carl", "a"), f"carl reads in the folder's first place: {c.sees('carl', 'a')}")
