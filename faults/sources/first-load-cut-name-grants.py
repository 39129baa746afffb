"""Promise 9: a file that is cut short grants nothing. A source's very first file is cut inside "user:anabel", whom
nothing else names. It looks like a typed file with no final line end, and Ana reads the board's minutes. CONTROL=1 cuts
nothing.
"""

import os

from lib import Cluster, doc, finish, port, write

c = Cluster(port(32010), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.put(doc("minutes", "the board's minutes"))
whole = "doc:minutes,viewer,group:board\ngroup:staff,member,user:ana\ngroup:board,member,user:anabel\n"
r = c.cli(
    "import", write("rules.csv", whole if os.environ.get("CONTROL") else whole.removesuffix("bel\n")), check=False
)
finish(
    c.sees("ana", "minutes"),
    f"the import exits with {r.returncode}, and Ana reads the minutes: {c.sees('ana', 'minutes')}",
)
