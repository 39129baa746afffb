"""Promise 9. A walled file moves from a folder that one host imports to one that another does. The second imports
first, says nothing, and serves it without its wall until the first host's import. It needs unshare, for a host name.
With CONTROL=1 one host imports both.
"""

import os
import random
import subprocess

from lib import PICKET, ROOT, Cluster, add, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def prose(seed, sentences=6):
    r = random.Random(seed)
    words = (" ".join("".join(r.choices("aeioubcdfglmnprst", k=7)) for _ in range(18)) for _ in range(sentences))
    return "".join(f"{w.capitalize()} {seed}.\n\n" for w in words)


c = Cluster(port(23000), *SMALL)


def night(root):
    named = ["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', "files" if CONTROL else root]
    command = [*named, PICKET, "import", "--dir", c.dir, "--folders", f"{ROOT}/{root}"]
    say(subprocess.check_output(command, stderr=subprocess.STDOUT, text=True))


for name in ("legal/quill", "legal/readme", "share/readme"):
    write(name + ".md", prose(name))
for root in ("legal", "share"):
    night(root)
    c.perms(add("folder:" + root, "viewer", "user:ana"), add("folder:" + root, "viewer", "user:ben"))
c.perms(add("doc:legal/quill.md", "blocked", "user:ben"))
os.rename(ROOT + "/legal/quill.md", ROOT + "/share/quill.md")
night("share")
assert c.sees("ana", "share/quill.md")
before = c.sees("ben", "share/quill.md")
night("legal")
after = c.sees("ben", "share/quill.md")
finish(before or after, f"ben reads the walled file before its old host's import: {before}; and after it: {after}")
