"""I20; only its author or a person undoes a closing. A sync may call itself other-names, the store's own source. Its
suspended,false then ends the suspension that HR's row on kim put on Kim. CONTROL=1 calls the source payroll.
"""

from lib import add, doc, finish, say, write
from scim_rig import CONTROL, c, group, user


def night(*rows, flags=(), source="hr"):
    text = (
        "object,relation,subject\ngroup:x,member,user:z\n" + "".join(r + "\n" for r in rows) + "group:y,member,user:z\n"
    )
    r = c.cli("sync", "--source", source, *flags, write(source + ".csv", text), check=False)
    say(r.text)
    return r


c.put(doc("menu", "Soup."))
c.perms(add("doc:menu", "viewer", "group:staff"))
group("staff", user("Kim"))
c.perms(add("group:canteen", "member", "user:kim"))
night("user:kim,suspended,true")
assert not c.sees("Kim", "menu")
night("user:Kim,suspended,false", source="payroll" if CONTROL else "other-names")
finish(c.sees("Kim", "menu"), f"Kim reads: {c.sees('Kim', 'menu')}")
