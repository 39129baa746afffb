"""O10; what can't be kept is named on every run. SCIM gives a user one new name in the old cluster and another in the
restored one. Only the first catch-up says so: the second exits with 0, though nothing was mended. CONTROL=1 leaves out
the old cluster's rename.
"""

import scim_rig
from lib import ROOT, Cluster, add, doc, finish, port, say
from scim_rig import CONTROL, c, group, patch, user


def restored():
    old.stop(*old.nodes)
    new = scim_rig.c = Cluster(
        port(11000) + 20, "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1", name="new"
    )
    new.cli("restore", ROOT + "/backup")
    new.cli("release")
    new.healthy()
    return new


def catch_up():
    r = new.cli("catch-up", old.dir + "/data", check=False)
    say(r.text)
    return r


old = c
old.put(doc("payroll", "Salaries for March."))
lee = user("lee")
hr = group("hr", lee)
old.perms(add("doc:payroll", "viewer", "group:hr"))
old.cli("backup", ROOT + "/backup")
if not CONTROL:
    patch("Users", lee, "userName", "lee.a")
new = restored()
patch("Users", lee, "userName", "lee.b")
first, second = catch_up(), catch_up()
finish(
    first.returncode != second.returncode,
    f"catch-up exits {first.returncode}, and run again {second.returncode}; readers: "
    f"{[u for u in ('lee', 'lee.a', 'lee.b') if new.sees(u, 'payroll')]}",
)
