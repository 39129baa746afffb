"""A domain-local group of a Samba domain has Authenticated Users as a member, and a file allows that group. Samba
doesn't put the group in anybody's login for that, so it refuses ana. Picket serves the file to every account of the
domain, and lists nothing. Everyone, Network and This Organization do the same.

Promise 12. directory.domain.joinMembers gives a group's grants to the whole domain if a member is in inEveryToken. A
controller expands the account's groups before those SIDs are added, and afterwards only built-in ones
(source4/auth/session.c, auth_generate_session_info). With CONTROL=1 the group is empty.
"""

import os

from domain import ADMIN_READS, READ, Domain, run
from lib import Cluster, finish, port

DATABASE = """
import sys, ldb
from samba import ndr, param
from samba.auth import system_session
from samba.dcerpc import security
from samba.samdb import SamDB
lp = param.LoadParm()
lp.load(sys.argv[1])
db = SamDB(lp=lp, session_info=system_session())
def put(name, attribute, value):
    change = ldb.Message(ldb.Dn(db, f"CN={name},CN=Users,DC=picket,DC=test"))
    change[attribute] = ldb.MessageElement(value, ldb.FLAG_MOD_REPLACE, attribute)
    db.modify(change)
"""

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
d.tool("group", "add", "readers", "--group-scope", "Domain")
if not os.environ.get("CONTROL"):
    member = "CN=S-1-5-11,CN=ForeignSecurityPrincipals,DC=picket,DC=test"
    run("/usr/bin/python3", "-c", DATABASE + f"put('readers', 'member', '{member}')", d.conf)
d.set_rules(f"{ADMIN_READS}(A;;{READ};;;{d.sid('group', 'readers')})")
d.read_share()
assert c.sees("Administrator", "files/claim.txt")
finish(c.sees("ana", "files/claim.txt") and not d.ana_opens(), "ana is served a file that Samba refuses her")
