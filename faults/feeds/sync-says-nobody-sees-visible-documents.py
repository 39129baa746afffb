"""The manual's recipe for a database syncs permissions first, and documents second. Whenever the second command adds a
document, it prints 'Nobody sees a document until it, or a folder above it, has a viewer', although each has its
viewer and is served. The line is the same when one really has none.

Promise (documents.md): the two syncs make the rows searchable; their output should not say otherwise. Cause:
internal/ingest/importer/report.go prints the line whenever this command read no permissions. CONTROL=1 gives both
files to one import.
"""

import os

from lib import Cluster, finish, port, say, write

CONTROL = os.environ.get("CONTROL")
SMALL = ("--store-replicas", "1", "--replicas", "1", "--shards", "1", "--gateways", "1")
c = Cluster(port(7400), *SMALL)
acl, docs = (
    write("claims.csv", "object,relation,subject\ndoc:CLM-18,viewer,user:ana\n"),
    write("claims.jsonl", '{"id": "CLM-18", "text": "Hail dented the bonnet."}\n'),
)
if CONTROL:
    r = c.cli("import", "--source", "claims", acl, docs)
else:
    c.cli("sync", "--source", "claims", acl)
    r = c.cli("sync", "--source", "claims", docs)
say(r.text)
assert c.texts("ana", "hail")
finish(
    "Nobody sees" in r.text,
    "Ana finds the document, and the load "
    + ("says that nobody sees it" if "Nobody sees" in r.text else "doesn't deny it"),
)
