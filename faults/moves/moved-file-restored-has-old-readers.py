"""Two memos go to a folder that only legal is granted, and a backup brings them back with their old dates. One was
copied on one night and deleted on the next. The other was moved, and comes back under another name. Both are served
to their old readers. CONTROL=1 moves each at once, and restores it under its own name.
"""

import os

from lib import ROOT, Cluster, add, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(12400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
TEXTS = {
    "quillon": "Counsel advises that we settle the Quillon claim.\n\nThe hearing is listed for next spring.\n",
    "marrow": "The surveyor thinks that Marrow set the fire himself.\n\nWe should refuse to pay for the barn.\n",
}


def load():
    say(c.cli("import", "--folders", ROOT + "/open", ROOT + "/legal", check=False).text)


write("open/news.md", "The canteen opens at noon on every working day.\n")
write("legal/note.md", "This note is privileged and was written for the legal department.\n")
c.perms(add("folder:open", "viewer", "user:ana"), add("folder:legal", "viewer", "user:ben"))
for name, text in TEXTS.items():
    os.utime(write(f"open/{name}.md", text), (1_700_000_000,) * 2)
load()
write("legal/quillon.md", TEXTS["quillon"])
if not CONTROL:
    load()
os.remove(ROOT + "/open/quillon.md")
os.rename(ROOT + "/open/marrow.md", ROOT + "/legal/marrow.md")
load()
assert all(c.sees("ben", f"legal/{name}.md") and not c.sees("ana", f"open/{name}.md") for name in TEXTS)
places = {"quillon": "open/quillon.md", "marrow": "open/marrow.md" if CONTROL else "open/marrow-restored.md"}
for name, place in places.items():
    os.utime(write(place, TEXTS[name]), (1_700_000_000,) * 2)
load()
seen = [place for place in places.values() if c.sees("ana", place)]
finish(bool(seen), f"ana reads: {seen}")
