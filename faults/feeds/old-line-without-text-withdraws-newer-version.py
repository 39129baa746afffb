"""A claim is opened with empty notes (source_version 1), and gets its notes in the next batch (source_version 2). The
first batch is then imported again, or arrives late. Its outdated line withdraws the newer version, with exit 0. The
text is erased from the index, and a feed that sends only changes never brings it back.

Promise 6, and docs/documents.md: with source_version, "an older line never replaces a newer one". An outdated
`deleted` line is skipped, and so is an outdated line with text. Cause: findLacking withdraws the id of every line
without text, and never compares its source_version with the stored one (ingest/importer/lacking.go findLacking,
withdrawalOf). CONTROL=1 gives the first line some text.
"""

import json
import os

from lib import Cluster, add, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.perms(add("doc:CLM-1", "viewer", "user:ana"))


def batch(name, version, text):
    return write(
        name, json.dumps({"id": "CLM-1", "source_version": version, "title": "Burst pipe", "text": text}) + "\n"
    )


first = batch("0900.jsonl", 1, "Opened." if os.environ.get("CONTROL") else "")
c.cli("import", "--source", "claims", first)
c.cli("import", "--source", "claims", batch("1000.jsonl", 2, "Water entered the cellar."))
assert c.sees("ana", "CLM-1")
again = c.cli("import", "--source", "claims", first, check=False)
is_lost = "cellar" not in str(c.get("ana", "CLM-1"))
finish(is_lost, f"version 2 is lost: {is_lost}; exit {again.returncode}, {again.text.splitlines()[0]!r}")
