"""In OpenLDAP, ana is in the group traders, which lies outside the base DN and is a member of the group barred. A
document has a wall against barred, and is served to her. The pass lists barred as "closed more than at the source",
though its wall closes less.

docs/reference/connect.md ("a group has a member that is hidden, or of another domain: that may be a group with
anybody in it, so the group's denies and walls hold for the whole domain"). directory.domain.joinMembers does that
for Active Directory, and directory.tree.join only lists the group. With CONTROL=1 traders lies under the base. It
needs Debian's slapd and ldap-utils.
"""

import csv
import os
import subprocess
import time

import lib
from lib import PICKET, ROOT, Cluster, add, doc, finish, port, write

BASE, PLAIN = "dc=corp,dc=test", "ldap://127.0.0.1:3389"
STAFF = f"ou=staff,{BASE}"
INNER = f"cn=traders,{STAFF if os.environ.get('CONTROL') else BASE}"
ADMIN = ["-x", "-H", PLAIN, "-D", f"cn=admin,{BASE}", "-w", "secret"]


def run(*command, **options):
    return subprocess.run(command, capture_output=True, text=True, **options)


def read_directory():
    login = {**os.environ, "PICKET_SOURCE_USER": f"cn=admin,{BASE}", "PICKET_SOURCE_PASSWORD": "secret"}
    source = ["--source", "staff", "--directory-ca", f"{ROOT}/ca.pem", f"ldaps://127.0.0.1:3636/{STAFF}"]
    done = run(PICKET, "connect", "--dir", c.dir, "--once", *source, env=login)
    if done.returncode and "base" in done.stderr:
        finish(False, "refused: " + done.stderr)
    done.check_returncode()
    return done.stdout


c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
names = [
    "-subj",
    "/CN=ldap",
    "-addext",
    "subjectAltName=IP:127.0.0.1",
    "-keyout",
    f"{ROOT}/key.pem",
    "-out",
    f"{ROOT}/ca.pem",
]
run("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", *names, check=True)
os.mkdir(f"{ROOT}/db")
schemas = "".join(f"include /etc/ldap/schema/{name}.schema\n" for name in ("core", "cosine", "inetorgperson"))
conf = write(
    "slapd.conf",
    f"""{schemas}modulepath /usr/lib/ldap
moduleload back_mdb
TLSCertificateFile {ROOT}/ca.pem
TLSCertificateKeyFile {ROOT}/key.pem
database mdb
directory {ROOT}/db
suffix {BASE}
rootdn cn=admin,{BASE}
rootpw secret
""",
)
entries = f"""dn: {BASE}
objectClass: domain

dn: {STAFF}
objectClass: organizationalUnit

dn: uid=ana,{STAFF}
objectClass: inetOrgPerson
cn: Ana
sn: Ana

dn: {INNER}
objectClass: groupOfNames
member: uid=ana,{STAFF}

dn: cn=barred,{STAFF}
objectClass: groupOfNames
member: {INNER}
"""
server = subprocess.Popen(
    ["slapd", "-d", "0", "-f", conf, "-h", f"{PLAIN} ldaps://127.0.0.1:3636"], stderr=subprocess.DEVNULL
)
(lib.PROCESSES if hasattr(lib, "PROCESSES") else lib.PROCESSES).append(server)
deadline = time.time() + 30
while run("ldapwhoami", *ADMIN).returncode:
    assert time.time() < deadline, "slapd doesn't answer"
    time.sleep(0.2)
run("ldapadd", *ADMIN, input=entries, check=True)
said = read_directory()
with open(f"{c.dir}/connect/staff/principals.csv") as table:
    barred = next(row["principal"] for row in csv.DictReader(table) if row["dn"].startswith("cn=barred"))
c.put(doc("deal", "The merger closes in May."))
c.perms(add("doc:deal", "viewer", "user:ana"))
assert c.sees("ana", "deal")
c.cli("grant", "--allow-unknown", "doc:deal", "blocked", barred)
finish(c.sees("ana", "deal"), f"ana, who is in the walled group, is served; the pass said {said.splitlines()[0]!r}")
