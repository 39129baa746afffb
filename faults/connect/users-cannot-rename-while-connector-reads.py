"""While picket connect runs, a person at the share can't rename or delete a folder that it is listing: the server
answers with a sharing violation, which Explorer shows as "open in another program". The same holds for a file while
it is fetched.

docs/connect.md asks only for an account that reads, and tells of no effect on the share's users. smb.walk.read and
session.Read use the library's Open, which leaves out FILE_SHARE_DELETE (MS-SMB2 2.2.13), and a folder stays open
until all its descriptors are read. With CONTROL=1 the connectors have stopped before the renames.
"""

import os
import subprocess

from domain import PASSWORD, Domain
from lib import PICKET, Cluster, finish, port

RENAMES = """
import time
refused = 0
for _ in range(150):
    try:
        share.rename("claims", "moved")
    except Exception as error:
        assert error.args[0] == 0xC0000043, error
        refused += 1
    else:
        while time.time() < began + 100:  # it may be open under this name too
            try:
                share.rename("moved", "claims")
                break
            except Exception:
                time.sleep(0.05)
    time.sleep(0.2)
print(refused)
"""

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
d.client("ana", "share.mkdir('claims')").check_returncode()
for n in range(3000):
    with open(f"{d.dir}/share/claims/{n}.txt", "w") as file:
        file.write(f"Claim {n}.")
d.read_share()
login = {**os.environ, "PICKET_SOURCE_USER": "Administrator@picket.test", "PICKET_SOURCE_PASSWORD": PASSWORD}
sources = [
    ["staff", "--directory-ca", d.dir + "/ca.pem", "ldaps://127.0.0.1/DC=picket,DC=test"],
    ["files", "smb://127.0.0.1/share"],
]
running = []
try:
    for source in [] if os.environ.get("CONTROL") else sources:
        running.append(
            subprocess.Popen(
                [PICKET, "connect", "--dir", c.dir, "--source", *source], env=login, stdout=subprocess.DEVNULL
            )
        )
    done = d.client("ana", "import time\nbegan = time.time()" + RENAMES)
finally:
    for process in running:
        process.kill()
assert not done.returncode, done.stderr
finish(int(done.stdout), f"{done.stdout.strip()} of 150 renames by a user were refused")
