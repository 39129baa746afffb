"""A meta tag names the dark scheme. Black light-dark() text on black is served. CONTROL=1 uses plain black."""

import os

from lib import ROOT, Cluster, add, finish, port, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
ink = "#000" if CONTROL else "light-dark(#fff,#000)"
page = '<!doctype html><head><meta name="color-scheme" content="dark"></head><p>This is a report.</p>'
page += f'<div style="background:#000;color:#eee"><p style="color:{ink}">The informant is Quillon.</p></div>'
write("share/a.html", page)
c.perms(add("folder:share", "viewer", "user:ana"))
c.cli("import", "--folders", ROOT + "/share")
served = "Quillon" in str(c.get("ana", "share/a.html")["document"])
finish(served, f"the name is served: {served}")
