"""A Samba share has `valid users`, which leaves ana out. The server refuses her, and Picket serves her its files. No call
shows that setting: the share's own rules, its flags and the file's descriptor have the same bytes as on a share without it.
Say such a restriction in the share's or the files' rules too.

Promise 12. With HOW=mode the file's Unix rights are taken away on the server's disk instead, on a share with
`acl_xattr:ignore system acls`, and again the descriptor stays as it was. With CONTROL=1 the share's own rules say the same
as the setting.
"""

import os

import domain
from lib import Cluster, finish, port

HOW = os.environ.get("HOW")
ANSWERS = """
from samba.dcerpc import srvsvc
server = srvsvc.srvsvc('ncacn_np:127.0.0.1', lp, who)
for name in ('share', 'plain'):
    info, files = server.NetShareGetInfo('dc', name, 502), smb.Conn('127.0.0.1', name, lp, who)
    rules = [ndr.ndr_pack(d).hex() for d in (info.sd_buf.sd, files.get_acl('', 0x57), files.get_acl('claim.txt', 0x57))]
    print(info.type, info.permissions, server.NetShareGetInfo('dc', name, 1005).dfs_flags, rules)
"""

setting = "acl_xattr:ignore system acls = yes\n" if HOW else "valid users = PICKET\\Administrator\n"
domain.CONFIGURATION += setting + "[plain]\npath = {0}/share\nread only = no\n" + (setting if HOW else "")
c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = domain.Domain(c)
before = d.descriptor()
if HOW:
    assert d.ana_opens()
    os.chmod(d.dir + "/share/claim.txt", 0o600)
answers = d.client("Administrator", ANSWERS)
answers.check_returncode()
assert len(set(answers.stdout.splitlines())) == 1 and d.descriptor() == before, "a client can tell"
if os.environ.get("CONTROL"):
    domain.run("sharesec", "--configfile", d.conf, "share", "--setsddl", "D:" + domain.ADMIN_READS)
d.read_share()
assert not d.ana_opens() and c.sees("Administrator", "files/claim.txt")
finish(c.sees("ana", "files/claim.txt"), "ana is served a file that Samba refuses her")
