"""Promise 9. A clause is in a walled file on each of two hosts. It moves from the first host to a new file on the
second, which imports first and serves it. It needs unshare, for a host name. With CONTROL=1 one host imports both.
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
CLAUSE = prose("clause", 1)
for name in ("legal/quill", "share/readme"):
    write(name + ".md", prose(name) + CLAUSE)
for root in ("legal", "share"):
    night(root)
    c.perms(add("folder:" + root, "viewer", "user:ana"), add("folder:" + root, "viewer", "user:ben"))
c.perms(add("doc:legal/quill.md", "blocked", "user:ben"))
c.perms(add("doc:share/readme.md", "blocked", "user:ben"))
write("legal/quill.md", prose("legal/quill"))
write("share/quill.md", prose("new") + CLAUSE)
night("share")
assert c.sees("ana", "share/quill.md")
before = c.sees("ben", "share/quill.md")
night("legal")
after = c.sees("ben", "share/quill.md")
finish(before or after, f"ben reads the walled file before its old host's import: {before}; and after it: {after}")
