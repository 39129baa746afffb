"""A private file on a Samba share gets rules that allow ana, followed by an object entry. Samba stores the descriptor,
but makes no Unix list for one with such an entry, and so goes on refusing her. Picket serves her.

Promise 12. smb.deniesLate knows only one kind of descriptor for which Samba keeps the earlier list. Samba does the
same for any entry that is neither an allow nor a deny (source3/smbd/posix_acls.c, create_canon_ace_lists), and
check.take keeps the allows before it. With CONTROL=1 there is no object entry.
"""

import os

from domain import ADMIN_READS, READ, Domain
from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
d.set_rules(ADMIN_READS)
last = "" if os.environ.get("CONTROL") else f"(OA;;{READ};00299570-246d-11d0-a768-00aa006e0529;;{d.claims})"
d.set_rules(f"{ADMIN_READS}(A;;{READ};;;{d.ana}){last}")
d.read_share()
finish(c.sees("ana", "files/claim.txt") and not d.ana_opens(), "ana is served a file that Samba refuses her")
