"""X2 ('what closes one closes all'). Under bf3c720 the directory has Kim and Lee, and a feed grants kim (before) and
lee (after). After the upgrade and a nightly sync, a person suspends Kim and walls Lee, and both read on. CONTROL=1
upgrades first.
"""

import os

import lib
from lib import add, doc, finish, write

new, lib.PICKET = lib.PICKET, os.environ["PREVIOUS"]
from scim_rig import CONTROL, c, user  # noqa: E402 (this starts the cluster, which must be the earlier release's)


def upgrade():
    c.stop(*c.nodes)
    lib.PICKET = new
    c.start(*c.nodes)
    c.healthy()


def night(*users):
    c.cli(
        "sync",
        "--source",
        "hr",
        write("hr.csv", "object,relation,subject\n" + "".join(f"group:claims,member,user:{u}\n" for u in users)),
    )


if CONTROL:
    upgrade()
c.put(doc("claim", "The claim file."))
c.perms(add("doc:claim", "viewer", "group:claims"))
night("kim")
user("Kim")
user("Lee")
night("kim", "lee")
if not CONTROL:
    upgrade()
night("kim", "lee")
c.perms({"suspend": "user:Kim"}, add("doc:claim", "blocked", "user:Lee"))
readers = [u for u in ("kim", "lee") if c.sees(u, "claim")]
finish(readers, f"these read on: {readers}")
