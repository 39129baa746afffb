"""Promise 9. A feed renames a document. Another, which has the old id, changes its title one night, and expires it the
next. The new id is served on. CONTROL=1 leaves the title.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, say, write

c = Cluster(port(31070), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def load(source, d):
    say(c.cli("import", "--source", source, write(f"{source}-{d['id']}.jsonl", json.dumps(d) + "\n")).text)


text, title = "The medical report on the policyholder.", "Report" if os.environ.get("CONTROL") else "Report (closed)"
c.perms(add("doc:old", "viewer", "user:ana"), add("doc:new", "viewer", "user:ana"))
load("policies", doc("old", text, title="Report"))
load("policies", doc("new", text, moved_from=["old"], title="Report"))
load("retention", doc("old", text, title=title))
load("retention", doc("old", text, title=title, expires_at="2020-06-30"))
finish(c.sees("ana", "new"), f"the old id has expired, and ana reads the new one: {c.sees('ana', 'new')}")
