"""Promise 9, docs/audit.md#old-ids ("From a feed's old id, an earlier expiry reaches the new one"). A feed renames a
document, with an edit. An application still has the old id, and its text. Case "put": it puts that with an expiry in
2020. Case "between": it puts it unchanged, and the retention feed then loads it with that expiry. The new id is served
on. CONTROL=1 has only the retention feed's load.
"""

import json
import os

from lib import Cluster, add, doc, finish, port, write

c = Cluster(port(31070), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
control = os.environ.get("CONTROL")


def load(source, d):
    c.cli("import", "--source", source, write(f"{source}-{d['id']}.jsonl", json.dumps(d) + "\n"))


served = []
for case in ("put", "between"):
    old, new, text = case + "-old", case + "-new", f"The medical report on the {case} policyholder."
    c.perms(add("doc:" + old, "viewer", "user:ana"), add("doc:" + new, "viewer", "user:ana"))
    load("policies", doc(old, text))
    load("policies", doc(new, text, "Filed in the archive.", moved_from=[old]))
    dated = doc(old, text, expires_at="2020-06-30T00:00:00Z")
    if not control:
        c.put(dated if case == "put" else doc(old, text))
    if control or case == "between":
        load("retention", dated)
    served += [id for id in (old, new) if c.sees("ana", id)]
finish(served, f"though both old ids have expired, ana reads {served}")
