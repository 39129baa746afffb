"""Promise 9. An export changes its order, and is cut short on its first two nights in the new one. The next whole file
undoes a person's revocation. CONTROL=1 has one cut night.
"""

import os

from lib import Cluster, doc, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def feed(source, rows, command="sync"):
    path = write(source + ".csv", "object,relation,subject\n" + "".join(row + "\n" for row in rows))
    say(f"{command} {source}:", c.cli(command, "--source", source, path).text)


ROWS = [f"doc:minutes,viewer,user:u{i}" for i in range(50)]
c.put(doc("minutes", "The board's minutes."))
feed("hr", ROWS[::-1])
c.cli("revoke", "doc:minutes", "viewer", "user:u48")
for night in range(1 if CONTROL else 2):
    feed("hr", [f"doc:minutes,viewer,user:temp{night}", *ROWS[:45]])
feed("hr", ["doc:minutes,viewer,user:joiner", *ROWS])
finish(c.sees("u48", "minutes"), f"the revoked user reads: {c.sees('u48', 'minutes')}")
