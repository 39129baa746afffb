"""O9, I19. The backup has the directory's Kim and bob in cars, which is also called motor. A feed then adds kim to cars
and bob to motor. After a restore, one write, a catch-up and the advised load, the directory's own memberships grant
nothing, and nothing names them.

CONTROL=1 has the feed add somebody else.
"""

from lib import ROOT, Cluster, add, doc, finish, port, say, write
from scim_rig import CONTROL, c, group, patch, user

old = c
old.put(doc("menu", "Soup."))
g = group("cars", user("Kim"), user("bob"))
old.perms(add("doc:menu", "viewer", "group:cars"))
patch("Groups", g, "displayName", "motor")
old.cli("backup", ROOT + "/backup")
a, b = ("ann", "ben") if CONTROL else ("kim", "bob")
export = write("hr.csv", f"object,relation,subject\ngroup:cars,member,user:{a}\ngroup:motor,member,user:{b}\n")
old.cli("sync", "--source", "hr", export)
assert old.sees("Kim", "menu") and old.sees("bob", "menu")
old.stop(*old.nodes)
new = Cluster(
    port(11000) + 20, "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1", name="new"
)
new.cli("restore", ROOT + "/backup")
new.perms(add("group:other", "member", "user:zed"))
say(new.cli("catch-up", old.dir + "/data").text)
new.cli("release")
new.healthy()
new.cli("sync", "--source", "hr", export)
out = [u for u in ("Kim", "bob") if not new.sees(u, "menu")]
finish(out, f"locked out: {out}; lift says: {new.cli('lift').text}")
