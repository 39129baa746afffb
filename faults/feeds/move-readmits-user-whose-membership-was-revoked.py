"""A person takes Ana out of the group that views a folder. A feed then moves one of its files to a folder that she
views by another group, and she reads it. Had the person revoked her own grant on that folder instead, she would stay
out.

Promise 9: "A revocation or an end. Whoever it keeps from a text when a load moves that stays out, wherever it goes".
The reference says "An ended or revoked membership makes no departure"; the contract has no such exception. Cause: a
departure freezes only the revocations and ends of viewers on the old path (store/permissions). CONTROL=1 revokes a
grant of her own.
"""

import os
import time

from lib import Cluster, doc, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
row = ("folder:board", "viewer", "user:ana") if os.environ.get("CONTROL") else ("group:board", "member", "user:ana")


def sync(folder):
    rows = [
        ",".join(row),
        "group:board,member,user:bo",
        "folder:board,viewer,group:board",
        "group:staff,member,user:ana",
        "folder:shelf,viewer,group:staff",
        f"doc:minutes,parent,folder:{folder}",
        "group:staff,member,user:bo",
        "group:staff,member,user:cy",
    ]
    time.sleep(1.1)
    return c.cli(
        "sync", "--source", "dms", write("rows.csv", "object,relation,subject\n" + "\n".join(rows) + "\n"), check=False
    )


c.put(doc("minutes", "The board's minutes."))
assert not sync("board").returncode and c.sees("ana", "minutes")
c.cli("revoke", *row)
assert not c.sees("ana", "minutes")
moved = sync("shelf")
finish(
    c.sees("ana", "minutes"),
    f"after the move (exit {moved.returncode}) the revoked user reads the minutes: {c.sees('ana', 'minutes')}",
)
