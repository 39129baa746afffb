"""A person walls a directory's group off from a connected file. The group's one member is an account of a trusted
domain, whose directory is connected too. That member is served the file, and everybody in the group's own domain,
none of them a member, is kept out.

Promise: a wall beats every grant, and people's walls lie on top of a source (12); "the group's denies and walls
hold" for a member of another domain (docs/reference/connect.md). Cause: domain.joinMembers
(ingest/connect/directory/active.go) puts its own whole domain behind such a group's walls, and never the foreign
member. It needs Debian's samba-ad-dc. CONTROL=1 walls off a group of his own domain.
"""

import os
import subprocess
import sys
import time

if not os.environ.get(
    "HAS_OWN_MOUNTS"
):  # the two controllers find each other by a resolv.conf that only this script sees
    os.execvpe(
        "unshare", ["unshare", "--mount", sys.executable, "-B", *sys.argv], {**os.environ, "HAS_OWN_MOUNTS": "1"}
    )
from lib import PICKET, PROCESSES, ROOT, Cluster, finish, port, write

WORD = "Pass-word-1"


def run(*command, check=True):
    done = subprocess.run(command, capture_output=True, text=True, timeout=200)
    assert not (check and done.returncode), done.stderr[-1000:]
    return done


class Domain:
    def __init__(s, name, n):
        s.name, s.ip, s.dir = name, f"10.9.0.{n}", f"{ROOT}/{n}"
        d = s.dir
        os.makedirs(d + "/share")
        os.chmod(d + "/share", 0o777)
        run("ip", "address", "add", s.ip + "/24", "dev", "lo")
        run(
            *f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=dc -addext subjectAltName=IP:{s.ip} -keyout {d}/key.pem -out {d}/ca.pem".split()
        )
        os.chmod(d + "/key.pem", 0o600)
        run(
            *f"samba-tool domain provision --configfile {write('empty.conf', '')} --realm {name}.TEST --domain {name} --host-name dc{n} --host-ip {s.ip} --server-role dc --adminpass {WORD} --targetdir {d}".split()
        )
        s.conf = write(
            f"{n}/smb.conf",
            f"[global]|netbios name = DC{n}|realm = {name}.TEST|workgroup = {name}|server role = active directory domain controller|"
            f"server services = s3fs, rpc, ldap, cldap, kdc, winbindd, dns|dns forwarder = 10.9.0.{3 - n}|interfaces = {s.ip}/24|bind interfaces only = yes|prefork children = 1|"
            f"private dir = {d}/private|lock directory = {d}|state directory = {d}/state|cache directory = {d}/cache|binddns dir = {d}/bind-dns|log file = {d}/log|"
            f"tls keyfile = {d}/key.pem|tls certfile = {d}/ca.pem|tls cafile = {d}/ca.pem|[sysvol]|path = {d}/state/sysvol|"
            f"[netlogon]|path = {d}/state/sysvol/{name.lower()}.test/scripts|[share]|path = {d}/share|read only = no|".replace(
                "|", "\n"
            ),
        )
        s.admin = [
            "--local-dc-ipaddress",
            s.ip,
            "--local-dc-username",
            f"Administrator@{name}.TEST",
            "--local-dc-password",
            WORD,
        ]
        s.start()

    def start(s):
        server = 'mount -t tmpfs tmpfs /run && mount -t proc proc /proc && mkdir /run/samba && exec samba --foreground --no-process-group -s "$0"'
        s.server = subprocess.Popen(
            ["unshare", "--pid", "--mount", "--fork", "--kill-child", "sh", "-c", server, s.conf],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        PROCESSES.append(s.server)
        eventually(
            lambda: (
                not s.tool(
                    "group",
                    "list",
                    "-H",
                    "ldap://" + s.ip,
                    "-U",
                    f"{s.name}\\Administrator%{WORD}",
                    "--use-kerberos",
                    "off",
                    check=False,
                ).returncode
            )
        )

    def tool(s, *args, **k):
        return run("samba-tool", *args, "--configfile", s.conf, **k)

    def sid(s, kind, name):
        return s.tool(kind, "show", name, "--attributes", "objectSid").stdout.split()[-1]

    def can(s, user, statement):  # Samba's client is a module of the system's Python
        client = (
            "import sys; from samba import credentials as c; from samba.dcerpc import security as s; from samba.samba3 import libsmb_samba_internal as smb, param\n"
            "lp, who = param.get_context(), c.Credentials(); lp.load(sys.argv[1]); who.guess(lp); who.parse_string(sys.argv[2]); who.set_kerberos_state(c.DONT_USE_KERBEROS)\n"
            f"share = smb.Conn('{s.ip}', 'share', lp, who)\n"
        )
        return not run("/usr/bin/python3", "-c", client + statement, s.conf, f"{user}%{WORD}", check=False).returncode

    def connect(s, source, *args):
        login = {"PICKET_SOURCE_USER": f"Administrator@{s.name}.TEST", "PICKET_SOURCE_PASSWORD": WORD}
        PROCESSES.append(
            subprocess.Popen(
                [PICKET, "connect", "--dir", c.dir, "--source", source, *args],
                stdout=subprocess.DEVNULL,
                env={**os.environ, **login},
            )
        )
        return PROCESSES[-1]

    def read(s, *args):
        return s.connect(
            s.name.lower(), *args, "--directory-ca", s.dir + "/ca.pem", f"ldaps://{s.ip}/DC={s.name.lower()},DC=test"
        )


def eventually(holds):
    assert any(holds() or time.sleep(0.5) for _ in range(120))


def read_all():
    for d in one, two:
        assert not d.read("--once").wait(120)
    directories = [d.read("--every", "1s") for d in (one, two)]
    assert not one.connect("files", "--once", f"smb://{one.ip}/share").wait(120)
    for p in directories:
        p.terminate()
        p.wait()


def zed_opens():
    return one.can("TWO\\zed", "share.loadfile('claim.txt')")


os.chmod(ROOT, 0o755)
run("mount", "--bind", write("resolv.conf", "nameserver 10.9.0.1\n"), "/etc/resolv.conf")
os.environ["KRB5_CONFIG"] = write(
    "krb5.conf",
    "[libdefaults]\nrdns = false\n[realms]\nONE.TEST = {\nkdc = 10.9.0.1\n}\nTWO.TEST = {\nkdc = 10.9.0.2\n}\n",
)
one, two = Domain("ONE", 1), Domain("TWO", 2)
c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
two.tool("user", "create", "zed", WORD)
one.tool(
    *f"domain trust create two.test --type external --direction both --create-location both -U Administrator@TWO.TEST%{WORD}".split(),
    *one.admin,
)
eventually(
    lambda: one.can(
        "ONE\\Administrator",
        "share.set_acl('', s.descriptor.from_sddl('D:P(A;OICI;0x1f01ff;;;WD)', s.dom_sid('S-1-5')), s.SECINFO_DACL | "
        "s.SECINFO_PROTECTED_DACL); share.savefile('claim.txt', b'Water in the cellar.')",
    )
)
eventually(zed_opens)
home = two if os.environ.get("CONTROL") else one
one.tool("user", "create", "ana", WORD)
home.tool("group", "add", "conflicted", "--group-scope", "Domain")
home.tool("group", "addmembers", "conflicted", two.sid("user", "zed") if home is one else "zed")
read_all()
assert c.sees("zed", "files/claim.txt") and c.sees("ana", "files/claim.txt")
if c.cli(
    "grant", "doc:files/claim.txt", "blocked", "group:connect-sid:" + home.sid("group", "conflicted"), check=False
).returncode:
    finish(False, "the wall was refused")
read_all()
finish(
    c.sees("zed", "files/claim.txt"),
    f"the walled group's member is served: {c.sees('zed', 'files/claim.txt')}; ana, who is no member: {c.sees('ana', 'files/claim.txt')}",
)
