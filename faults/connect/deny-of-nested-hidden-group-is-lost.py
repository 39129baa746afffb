"""ana is in the group claims, which is in the group barred, and a file denies barred. Both groups are hidden from the
connector's account, as when they lie in one restricted unit. The share refuses ana, and Picket serves her. The pass
lists her as closed more.

Promise 12, and docs/reference/connect.md ("a group is hidden from the account: its members get its denies").
directory.domain.join learns of claims from her memberOf, and can't learn what claims is in. Yet wanted.admit keeps
her in the domain's group, by which smb.judge.ruleFor takes all her groups to be known. With CONTROL=1 only claims is
hidden.
"""

import os
import subprocess

from domain import ADMIN_READS, PASSWORD, READ, SID, Domain, run
from lib import PICKET, Cluster, finish, port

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


class DomainWithPlainAccount(Domain):
    def read_directory(self):
        login = {**os.environ, "PICKET_SOURCE_USER": "picket@picket.test", "PICKET_SOURCE_PASSWORD": PASSWORD}
        source = ["--source", "staff", "--directory-ca", self.dir + "/ca.pem", "ldaps://127.0.0.1/DC=picket,DC=test"]
        done = subprocess.run(
            [PICKET, "connect", "--dir", c.dir, "--once", *source], env=login, capture_output=True, text=True
        )
        if done.returncode:
            assert "hidden" in done.stderr or "doesn't show" in done.stderr, done.stderr
            finish(False, "refused: " + done.stderr)


c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = DomainWithPlainAccount(c)
d.tool("user", "create", "picket", PASSWORD)
d.tool("user", "create", "tom", PASSWORD)
d.tool("group", "add", "barred", "--group-scope", "Domain")
d.tool("group", "addmembers", "barred", "claims")
d.set_rules(f"(D;;0x1f01ff;;;{d.sid('group', 'barred')}){ADMIN_READS}(A;;{READ};;;{SID}-513)")
for group in ["claims"] if os.environ.get("CONTROL") else ["claims", "barred"]:
    rules = f"security.descriptor.from_sddl('O:DAG:DAD:P(A;;GA;;;DA)', security.dom_sid('{SID}'))"
    run("/usr/bin/python3", "-c", DATABASE + f"put('{group}', 'nTSecurityDescriptor', ndr.ndr_pack({rules}))", d.conf)
d.read_share()
assert not d.ana_opens() and not d.client("tom", "share.loadfile('claim.txt')").returncode
finish(c.sees("ana", "files/claim.txt"), "ana is served a file that denies a group of hers")
