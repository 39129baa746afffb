"""A contractor's membership has ended, and the feed has dropped its row. An operator grants it again in the console,
which says "Granted" and nothing of the end. The end stays, so the contractor reads nothing.

Promise: the console's log says what happened (docs/console.md). Cause: console/static/changes.js
heading goes by changed alone. CONTROL=1 sets no end. It needs browser.py.
"""

import os

from browser import Page
from lib import Cluster, add, doc, finish, port, write

c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.put(doc("claim", "The reserve is nine hundred pounds."))
c.perms(add("doc:claim", "viewer", "group:claims"))
others = "".join(f"group:claims,member,user:{name},\n" for name in ("yan", "zoe"))
for row in (f"group:claims,member,user:carl,{'' if os.environ.get('CONTROL') else '2026-01-01'}\n", ""):
    c.cli("sync", "--source", "hr", write("hr.csv", "object,relation,subject,until\n" + row + others))
page = Page(c.nodes["gateway-0"]["url"] + "/console/")
page.sign_in(c.key)
page.change("grant", "group:claims", "member", "user:carl")
page.shows("#change-log", "user:carl")
said = page.text("#made")
is_misled = "Granted" in said and "until" not in said and "end" not in said and not c.sees("carl", "claim")
finish(is_misled, f"carl reads the claim: {c.sees('carl', 'claim')}; the console says {said!r}")
