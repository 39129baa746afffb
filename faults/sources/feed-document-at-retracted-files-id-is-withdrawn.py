"""I10 ("a load owns only what it loaded"), promise 6. A file is retracted, and deleted from its folder, which is
imported. A feed then loads a document of its own under that id, with --reinstate. The next import of the unchanged
folder withdraws the feed's document.

CONTROL=1 leaves out the retraction.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, say, write

c = Cluster(port(31070), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
folder = os.path.dirname(write("legal/handbook.md", "Fire in a garage needs its own policy.\n"))
id = "legal/memo.md"
memo = write(id, "The reserve for the Quill claim is two million.\n")
c.cli("import", folder)
c.perms(add("doc:" + id, "viewer", "user:ana"))
if not os.environ.get("CONTROL"):
    c.retract(id)
os.remove(memo)
c.cli("import", folder)
say(
    c.cli(
        "import",
        "--source",
        "dms",
        "--reinstate",
        write("dms.jsonl", json.dumps(doc(id, "A lorry struck the gate at the depot.")) + "\n"),
    ).text
)
assert c.sees("ana", id)
say(c.cli("import", folder).text)
finish(
    not c.sees("ana", id),
    f"after an import of the unchanged folder, ana reads the feed's document: {c.sees('ana', id)}",
)
