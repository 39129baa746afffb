"""In a Samba domain, ana has an earlier SID in her sIDHistory, as after a migration. A file allows only that SID.
Samba's controller puts no history in a login, so the share refuses her. Picket serves her the file, and lists
nothing.

Promise 12. directory.domain.join grants by sIDHistory whatever the controller is, and smb.judge.holders accepts
that. Samba builds a login from the account's SID and groups alone (source4/auth/sam.c, authsam_make_user_info_dc).
With CONTROL=1 she has no history.
"""

import os

from domain import ADMIN_READS, READ, Domain, run
from lib import Cluster, finish, port

EARLIER = "S-1-5-21-7000-8000-9000-1105"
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
if not os.environ.get("CONTROL"):
    run(
        "/usr/bin/python3",
        "-c",
        DATABASE + f"put('ana', 'sIDHistory', ndr.ndr_pack(security.dom_sid('{EARLIER}')))",
        d.conf,
    )
d.set_rules(f"{ADMIN_READS}(A;;{READ};;;{EARLIER})")
d.read_share()
assert c.sees("Administrator", "files/claim.txt")
finish(c.sees("ana", "files/claim.txt") and not d.ana_opens(), "ana is served a file that Samba refuses her")
