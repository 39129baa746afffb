"""A source syncs its permissions and its documents, as docs/documents.md shows, and its job passes a standing
--max-removals. One night the export of permissions fails, and leaves an empty acl.csv. `picket sync acl.csv`
withdraws all of the source's documents, changes no permission, and exits with 0. So it does for an operator who
empties the file on purpose, "to remove every grant of its source": the grants all stay.

reference/keeping-up.md: only an export of documents withdraws any. Cause: an empty file is taken for documents
whenever its source has a roster, whatever its name (ingest/importer/sync_documents.go holdsDocuments). CONTROL=1
gives the file its header.
"""

import json
import os

from lib import Cluster, add, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def sync(name, text):
    return c.cli("sync", "--source", "claims", "--max-removals", "100", write(name, text), check=False)


header = "object,relation,subject\n"
sync("acl.csv", header + "".join(f"doc:CLM-{i},viewer,user:ana\n" for i in range(30))).check_returncode()
sync(
    "claims.jsonl", "".join(json.dumps({"id": f"CLM-{i}", "text": "Hail."}) + "\n" for i in range(30))
).check_returncode()
c.perms(add("doc:CLM-1", "viewer", "user:auditor"))
night = sync("acl.csv", header if os.environ.get("CONTROL") else "")
is_gone = not c.sees("auditor", "CLM-1")
finish(is_gone, f"the documents are withdrawn: {is_gone}; exit {night.returncode}, {night.text!r}")
