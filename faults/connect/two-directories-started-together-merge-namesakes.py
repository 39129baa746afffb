"""Two directories each have a jsmith, and these are two people. Their connectors are started together, as one systemctl
or helm command does. The name gets both accounts' groups, so each man is served the other's documents. No later pass
mends or lists that.

docs/reference/connect.md ("two enabled accounts have one name: between two directories, the one that had the name
first keeps it"). Each connector lists the permissions before the other has written. directory/write.go plan and
describe then honour taken only for a row that is absent, so both keep theirs in silence. With CONTROL=1 one is
started after the other. It needs slapd and ldap-utils.
"""

import csv
import os
import subprocess
import time

import lib
from lib import PICKET, ROOT, Cluster, add, doc, finish, port, write

BASE, PLAIN, FIRMS = "dc=corp,dc=test", "ldap://127.0.0.1:3389", ("north", "south")
ADMIN = ["-x", "-H", PLAIN, "-D", f"cn=admin,{BASE}", "-w", "secret"]
os.environ.update(PICKET_SOURCE_USER=f"cn=admin,{BASE}", PICKET_SOURCE_PASSWORD="secret")


def run(*command, **options):
    return subprocess.run(command, capture_output=True, text=True, **options)


def start(firm):
    source = ["--source", firm, "--directory-ca", f"{ROOT}/ca.pem", f"ldaps://127.0.0.1:3636/ou={firm},{BASE}"]
    return subprocess.Popen([PICKET, "connect", "--dir", c.dir, "--once", *source], stdout=subprocess.PIPE, text=True)


def person(name, firm):
    return f"dn: uid={name},ou={firm},{BASE}\nobjectClass: inetOrgPerson\ncn: {name}\nsn: {name}\n\n"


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
dbnosync
maxsize 100000000
suffix {BASE}
rootdn cn=admin,{BASE}
rootpw secret
""",
)
entries = f"dn: {BASE}\nobjectClass: domain\n\n"
for firm in FIRMS:
    entries += f"dn: ou={firm},{BASE}\nobjectClass: organizationalUnit\n\n" + person("jsmith", firm)
    entries += "".join(person(f"{firm}{n}", firm) for n in range(1500))
    entries += f"dn: cn=claims,ou={firm},{BASE}\nobjectClass: groupOfNames\nmember: uid=jsmith,ou={firm},{BASE}\n\n"
lib.PROCESSES.append(
    subprocess.Popen(
        ["slapd", "-d", "0", "-f", conf, "-h", f"{PLAIN} ldaps://127.0.0.1:3636"], stderr=subprocess.DEVNULL
    )
)
deadline = time.time() + 30
while run("ldapwhoami", *ADMIN).returncode:
    assert time.time() < deadline, "slapd doesn't answer"
    time.sleep(0.2)
run("ldapadd", *ADMIN, input=entries, check=True)

if not os.environ.get("CONTROL"):
    for connector in [start(firm) for firm in FIRMS]:
        connector.communicate()
said = "".join(start(firm).communicate()[0] for firm in FIRMS * 2)
for firm in FIRMS:
    with open(f"{c.dir}/connect/{firm}/principals.csv") as table:
        claims = next(row["principal"] for row in csv.DictReader(table) if row["dn"].startswith("cn=claims"))
    c.put(doc(firm, f"A claim of the {firm}."))
    c.perms(add("doc:" + firm, "viewer", claims))
served = [firm for firm in FIRMS if c.sees("jsmith", firm)]
finish(len(served) == 2, f"jsmith is served the claims of {served}; later passes name him: {'jsmith' in said}")
