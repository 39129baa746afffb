"""A claims feed has the key that reference/keeping-up.md gives it: --scope documents --prefix CLM-. It renumbers a
claim that a person has retracted, and says so. The import skips the line and exits with 1, but records nothing of
the move. The claim's next edit, which doesn't repeat the move, loads with exit 0, and the retracted text is served.

Promise 9: "A feed's move ends the old id, even if its text is refused". reference/feeds.md says that `import` needs
the scope permissions for a move, but the same key can make it by PutDocuments with load, where the gateway copies
the restrictions. Cause: the importer copies them itself, and leaves a stranded line's move out
(ingest/importer/feed_moves.go endOldIDs, l.stranded). CONTROL=1 gives the key the scope permissions too.
"""

import json
import os
import re
import subprocess

from lib import PICKET, ROOT, Cluster, add, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
scopes = "documents,permissions" if os.environ.get("CONTROL") else "documents"
key = re.search(r"\S{30,}", c.cli("key", "create", "--scope", scopes, "--prefix", "CLM-", "claims").stdout).group(0)


def load(**line):
    return subprocess.run(
        [
            PICKET,
            "import",
            "--url",
            c.nodes["gateway-0"]["url"],
            "--source",
            "claims",
            write("batch.jsonl", json.dumps(line) + "\n"),
        ],
        env={**os.environ, "PICKET_KEY": key, "XDG_CACHE_HOME": ROOT},
        capture_output=True,
        timeout=120,
    ).returncode


c.perms(add("doc:CLM-1", "viewer", "user:ana"), add("doc:CLM-2027-1", "viewer", "user:ana"))
text = "The claimant has been diagnosed with a heart condition."
assert load(id="CLM-1", source_version=1, text=text) == 0
c.cli("retract", "CLM-1")
codes = [
    load(id="CLM-2027-1", source_version=2, text=text, moved_from=["CLM-1"], moved_at="2026-01-08T02:00:00Z"),
    load(id="CLM-2027-1", source_version=3, text=text, metadata={"status": "closed"}),
]
is_served = "heart" in str(c.get("ana", "CLM-2027-1"))
finish(is_served, f"the retracted text is served: {is_served}; exits {codes}")
