"""I20, X2; an honest directory and feed need no operator. HR suspends kim and lee for leave. The directory renames them
(lee only in case). HR follows kim's new name and keeps lee's old one, and later resumes both. They stay locked out.
CONTROL=1 renames nobody.
"""

from lib import add, doc, finish, say, write
from scim_rig import CONTROL, c, group, patch, user


def night(*rows, flags=(), source="hr"):
    text = (
        "object,relation,subject\ngroup:x,member,user:z\n" + "".join(r + "\n" for r in rows) + "group:y,member,user:z\n"
    )
    r = c.cli("sync", "--source", source, *flags, write(source + ".csv", text), check=False)
    say(r.text)
    return r


c.put(doc("menu", "Soup."))
c.perms(add("doc:menu", "viewer", "group:staff"))
kim, lee = user("kim"), user("Lee")
group("staff", kim, lee)
c.perms(add("group:canteen", "member", "user:lee"))
night("user:kim,suspended,true", "user:lee,suspended,true")
k, each = ("kim", "Lee") if CONTROL else ("kim.roe", "lee")
patch("Users", kim, "userName", k)
patch("Users", lee, "userName", each)
for state in "true", "true", "false", "false":
    night(f"user:{k},suspended,{state}", f"user:lee,suspended,{state}")
out = [u for u in (k, each) if not c.sees(u, "menu")]
finish(out, f"locked out: {out}")
