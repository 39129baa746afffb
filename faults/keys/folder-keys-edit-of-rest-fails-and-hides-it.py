"""A document is split, and one part is filed in another folder. The whole's footer went with that part. When a key that
is confined to the first folder gives the rest its footer back, the load fails, and the rest is hidden from its readers.

Cause: loading/replays.go makes the rest inherit from the part, which the key has no right to.
CONTROL=1 adds another sentence in place of the footer.
"""

import json
import os
import subprocess

from lib import PICKET, ROOT, Cluster, Json, add, doc, finish, port, say, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
REST = ["Hail damage to a roof is covered in full.", "Claims are paid within thirty days of the survey."]
PART = "The reserve for the Tern claim is nine hundred pounds."
FOOTER = "Larkmoor is authorised and regulated by the conduct authority."
SPLIT = {"moved_from": ["a"], "moved_at": "2026-01-01T02:00:00Z"}
key = c.cli("key", "create", "--scope", "documents,permissions", "--folder", "f", "f").stdout.strip()


def load(*documents: Json) -> int:
    file = write("feed.jsonl", "".join(json.dumps(d) + "\n" for d in documents))
    command = [PICKET, "import", file, "--as-of", "now", "--source", "f", "--url", c.nodes["gateway-0"]["url"]]
    env = {**os.environ, "PICKET_KEY": key, "XDG_CACHE_HOME": ROOT}
    result = subprocess.run(command, env=env, timeout=60, check=False, capture_output=True, text=True)
    say(result.returncode, result.stdout, result.stderr)
    return result.returncode


c.perms(add("folder:f", "viewer", "user:ben"), *[add("doc:" + i, "parent", "folder:f") for i in "ab"])
assert load(doc("a", *REST, PART, FOOTER)) == 0
assert load(doc("a", *REST, **SPLIT), doc("b", PART, FOOTER, **SPLIT)) == 0
c.perms(add("folder:g", "viewer", "user:zed"), add("doc:b", "parent", "folder:g"))
assert c.sees("ben", "a")
added = "Storm damage to a fence is not covered at all." if os.environ.get("CONTROL") else FOOTER
codes = [load(doc("a", *REST, added)) for _ in range(2)]
finish(any(codes) or not c.sees("ben", "a"), f"the loads exit {codes}; ben reads the rest: {c.sees('ben', 'a')}")
