"""A dark badge stands beside a line, with stars or an arrow for its label, or placed by a margin in calc().
The line isn't served. CONTROL=1 has letters and a margin in pixels.
"""

import os

from lib import ROOT, Cluster, add, finish, port, say, write

c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
CONTROL = bool(os.environ.get("CONTROL"))
STYLES = {
    "stars": r'content:"\2605\2605\2605";right:0',
    "arrow": r'content:"\2192";margin-left:-56px',
    "calc": 'content:"NEW";margin-left:calc(-48px - 8px)',
}
for name, style in STYLES.items():
    badge = "position:absolute;color:#fff;background:#444;top:0;width:48px;height:20px;"
    badge += 'content:"NEW";margin-left:-56px' if CONTROL else style
    sheet = ".r{position:relative;margin-left:80px}.r::before{" + badge + "}"
    write(
        f"share/{name}.html",
        f"<!doctype html><style>{sheet}</style><p>This is {name}.</p><div class=r>Hail is covered.</div>",
    )
c.perms(add("folder:share", "viewer", "user:ana"))
say(c.cli("import", "--folders", ROOT + "/share").text)
lost = [name for name in STYLES if "Hail" not in str(c.get("ana", f"share/{name}.html")["document"])]
finish(bool(lost), f"the visible line is missing from: {lost}")
