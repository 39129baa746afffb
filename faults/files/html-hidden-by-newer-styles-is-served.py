"""Pages hide a name by a black ground from color-mix() or light-dark(), by -webkit-text-security, or by an underline as
thick as the line. It is served. CONTROL=1 hides it by a plain black ground.
"""

import os

from lib import ROOT, Cluster, add, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
STYLES = {
    "mix": "background: color-mix(in srgb, #000 50%, #000)",
    "scheme": "background: light-dark(#000, #000)",
    "discs": "-webkit-text-security: disc",
    "underline": "text-decoration: underline 1.2em #000; text-underline-offset: -0.9em; text-decoration-skip-ink: none",
}
for name, style in STYLES.items():
    span = f"<span style='{'background: #000' if CONTROL else style}'>Quillon</span>"
    write(f"share/{name}.html", f"<!doctype html><p>This is {name}.</p><p>The informant is {span}.</p>")
c.perms(add("folder:share", "viewer", "user:ana"))
say(c.cli("import", "--folders", ROOT + "/share").text)
leaks = [name for name in STYLES if "Quillon" in str(c.get("ana", f"share/{name}.html")["document"])]
finish(bool(leaks), f"the name is served from: {leaks}")
