"""An OpenLDAP account is locked for good, by a pwdAccountLockedTime of 00000101000000Z. That is 000001010000Z with its
seconds, as some programs write it. The server takes the two for one value and refuses her login. Picket goes on
serving her group's documents.

docs/reference/connect.md ("an account is closed by ... a permanent pwdAccountLockedTime"). directory.tree.add
compares the text, but a GeneralizedTime has many spellings (RFC 4517 3.3.13), and slapd returns the one that was
written. With CONTROL=1 the lock is written without seconds. It needs Debian's slapd and ldap-utils.
"""

import csv
import os
import subprocess
import time

import lib
from lib import PICKET, ROOT, Cluster, add, doc, finish, port, write

BASE, ANA, PLAIN = "dc=corp,dc=test", "uid=ana,dc=corp,dc=test", "ldap://127.0.0.1:3389"
LOCK = "000001010000Z" if os.environ.get("CONTROL") else "00000101000000Z"
ADMIN = ["-x", "-H", PLAIN, "-D", f"cn=admin,{BASE}", "-w", "secret"]


def run(*command, **options):
    return subprocess.run(command, capture_output=True, text=True, **options)


def ana_logs_in():
    return not run("ldapwhoami", "-x", "-H", PLAIN, "-D", ANA, "-w", "hers").returncode


def read_directory():
    login = {**os.environ, "PICKET_SOURCE_USER": f"cn=admin,{BASE}", "PICKET_SOURCE_PASSWORD": "secret"}
    source = ["--source", "staff", "--directory-ca", f"{ROOT}/ca.pem", f"ldaps://127.0.0.1:3636/{BASE}"]
    run(PICKET, "connect", "--dir", c.dir, "--once", *source, env=login, check=True)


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
moduleload ppolicy
TLSCertificateFile {ROOT}/ca.pem
TLSCertificateKeyFile {ROOT}/key.pem
database mdb
directory {ROOT}/db
suffix {BASE}
rootdn cn=admin,{BASE}
rootpw secret
overlay ppolicy
ppolicy_default cn=policy,{BASE}
""",
)
entries = f"""dn: {BASE}
objectClass: domain

dn: cn=policy,{BASE}
objectClass: device
objectClass: pwdPolicy
pwdAttribute: userPassword
pwdLockout: TRUE
pwdLockoutDuration: 1

dn: {ANA}
objectClass: inetOrgPerson
cn: Ana
sn: Ana
userPassword: hers

dn: uid=tom,{BASE}
objectClass: inetOrgPerson
cn: Tom
sn: Tom

dn: cn=claims,{BASE}
objectClass: groupOfNames
member: {ANA}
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
read_directory()
with open(f"{c.dir}/connect/staff/principals.csv") as table:
    claims = next(row["principal"] for row in csv.DictReader(table) if row["dn"].startswith("cn=claims"))
c.put(doc("claim", "Water in the cellar."))
c.perms(add("doc:claim", "viewer", claims))
assert ana_logs_in() and c.sees("ana", "claim")
run(
    "ldapmodify",
    *ADMIN,
    input=f"dn: {ANA}\nchangetype: modify\nadd: pwdAccountLockedTime\npwdAccountLockedTime: {LOCK}\n",
    check=True,
)
time.sleep(2)  # a lockout would have ended
assert not ana_logs_in()
assert ANA in run("ldapsearch", *ADMIN, "-b", BASE, "(pwdAccountLockedTime=000001010000Z)", "1.1").stdout
read_directory()
finish(c.sees("ana", "claim"), f"ana, who is locked for good by {LOCK}, is served her group's document")
