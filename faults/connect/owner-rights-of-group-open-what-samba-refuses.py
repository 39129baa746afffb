"""A file on a Samba share is owned by the group claims, and lets OWNER RIGHTS read. Samba's Unix list has no entry for
the group, so it refuses ana, who is in it. Picket, without --windows, serves her, and lists nothing.

Promise 12. smb.descriptor.audience puts the owner in the place of OWNER RIGHTS, as MS-DTYP does, and
check.narrowAsUnix passes over that entry. On the disk it names a group that no login has, and the owning uid is
nobody's. With CONTROL=1 ana is the owner.
"""

import os

from domain import ADMIN_READS, READ, Domain
from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
d.set_rules(ADMIN_READS)
owner = f"s.descriptor.from_sddl('O:{d.ana if os.environ.get('CONTROL') else d.claims}', s.dom_sid('S-1-5'))"
d.client("Administrator", f"share.set_acl('claim.txt', {owner}, s.SECINFO_OWNER)").check_returncode()
d.set_rules(f"{ADMIN_READS}(A;;{READ};;;OW)")
d.read_share()
finish(c.sees("ana", "files/claim.txt") and not d.ana_opens(), "ana is served a file that Samba refuses her")
