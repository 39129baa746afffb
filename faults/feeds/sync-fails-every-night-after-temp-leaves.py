"""A temp joins a team and leaves again, so that HR's export is what it was before. The sync removes her, which is all
that the file asks for, and still exits with 1 as 'stale'. So does every later night's fresh export, with nothing
left to change, until something else changes in HR, 30 days pass, or an operator passes --as-of.

Promise (cli.md): a command exits with 0 on success. The cluster is exactly in step with the file, and nothing was
held back. Cause: internal/ingest/importer/sync.go, judgeSync, calls a replaced file stale even if its difference
opens nothing; an import of the same file passes. CONTROL=1 has another person join on the day that the temp leaves.
"""

import os
import time

from lib import Cluster, doc, finish, port, say, write

CONTROL = os.environ.get("CONTROL")
SMALL = ("--store-replicas", "1", "--replicas", "1", "--shards", "1", "--gateways", "1")
c = Cluster(port(7400), *SMALL)
staff = (
    "object,relation,subject\ngroup:claims,member,user:ana\ngroup:claims,member,user:ben\ndoc:a,viewer,group:claims\n"
)
c.put(doc("a", "The cellar was flooded."))


def night(text):
    time.sleep(1.1)
    r = c.cli("sync", "--source", "hr", write("hr.csv", text), check=False)
    say(r.returncode, r.text)
    return r


assert night(staff).returncode == 0 and night(staff + "group:claims,member,user:temp\n").returncode == 0
after = staff + ("group:claims,member,user:dee\n" if CONTROL else "")
codes = [night(after).returncode for _ in range(3)]
assert not c.sees("temp", "a") and c.sees("ana", "a")
finish(any(codes[1:]), f"the nights after the temp left exit with {codes}")
