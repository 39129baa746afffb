"""A source syncs staff.csv, and imports board.csv. A person revokes one of the latter's rows. One night's sync has
board.csv cut to its header, which ends the pin, so the next undoes the revocation. CONTROL=1 leaves it one row.
"""

import os

from lib import Cluster, doc, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
HEAD = "object,relation,subject\n"
STAFF = [f"doc:handbook,viewer,user:u{i}\n" for i in range(200)]
BOARD = [f"doc:minutes,viewer,user:b{i}\n" for i in range(6)]


def feed(command, **files):
    paths = [write(name + ".csv", HEAD + "".join(rows)) for name, rows in files.items()]
    say(c.cli(command, "--source", "hr", *paths).text)


c.put(doc("minutes", "The board's minutes."), doc("handbook", "Leave is booked a month ahead."))
feed("sync", staff=STAFF[2:])
feed("import", board=BOARD)
c.cli("revoke", "doc:minutes", "viewer", "user:b3")
feed("sync", staff=STAFF[1:], board=BOARD[:1] if CONTROL else [])
feed("sync", staff=STAFF, board=["doc:minutes,viewer,user:joiner\n", *BOARD])
seen = c.sees("b3", "minutes")
finish(seen, f"the revoked user reads: {seen}")
