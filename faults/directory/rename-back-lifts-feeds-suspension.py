"""Promise 9, I20 (a missing restriction is held back). HR suspends kim, whom the directory renames. HR's next file
lacks the row, and the sync says that it holds that back. The directory takes the rename back, and she reads. CONTROL=1
renames her to a third name.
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
kim = user("kim")
group("staff", kim)
night("user:kim,suspended,true")
patch("Users", kim, "userName", "kim.lee")
night()
assert not c.sees("kim.lee", "menu")
name = "kim.roe" if CONTROL else "kim"
patch("Users", kim, "userName", name)
finish(c.sees(name, "menu"), f"nobody resumed her, and {name} reads: {c.sees(name, 'menu')}")
