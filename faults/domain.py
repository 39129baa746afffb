"""A real Samba domain with the user ana, the group claims, and one file on a share. It needs Debian's samba-ad-dc."""

import os
import socket
import subprocess
import tempfile
import time

import lib

PASSWORD, SID = "Pass-word-1", "S-1-5-21-1000-2000-3000"
ADMIN_READS = f"(A;;0x1f01ff;;;{SID}-500)"
READ = "0x1200a9"

CONFIGURATION = """[global]
netbios name = DC
realm = PICKET.TEST
workgroup = PICKET
server role = active directory domain controller
server services = s3fs, rpc, ldap, kdc, winbindd
interfaces = 127.0.0.1
bind interfaces only = yes
prefork children = 1
private dir = {0}/private
lock directory = {0}
state directory = {0}/state
cache directory = {0}/cache
log file = {0}/log
tls keyfile = {0}/key.pem
tls certfile = {0}/ca.pem
tls cafile = {0}/ca.pem
[sysvol]
path = {0}/state/sysvol
[netlogon]
path = {0}/state/sysvol/picket.test/scripts
[share]
path = {0}/share
read only = no
"""
# Samba's client is a module of the system's Python.
CLIENT = """
import sys
from samba import credentials, ndr
from samba.dcerpc import security as s
from samba.samba3 import libsmb_samba_internal as smb, param
lp, who = param.get_context(), credentials.Credentials()
lp.load(sys.argv[1])
who.guess(lp)
who.parse_string(sys.argv[2])
who.set_kerberos_state(credentials.DONT_USE_KERBEROS)
share = smb.Conn("127.0.0.1", "share", lp, who)
def rules(name, text):
    share.set_acl(name, s.descriptor.from_sddl(text, s.dom_sid("S-1-5")), s.SECINFO_DACL | s.SECINFO_PROTECTED_DACL)
"""
SERVER = (
    "mount -t tmpfs tmpfs /run && mount -t proc proc /proc && mkdir /run/samba && "
    'exec samba --foreground --no-process-group -s "$0"'
)


def run(*command):
    done = subprocess.run(command, capture_output=True, text=True)
    assert not done.returncode, done.stderr
    return done.stdout


def directory_answers(conf):
    with socket.socket() as probe:
        if probe.connect_ex(("127.0.0.1", 636)):  # the connector's port
            return False
    login = ["-H", "ldap://127.0.0.1", "-U", f"PICKET\\Administrator%{PASSWORD}", "--use-kerberos", "off"]
    return not subprocess.run(
        ["samba-tool", "group", "list", "--configfile", conf, *login], capture_output=True
    ).returncode


class Domain:
    def __init__(self, cluster):
        self.cluster = cluster
        self.folder = tempfile.TemporaryDirectory(
            dir="/tmp", ignore_cleanup_errors=True
        )  # its sockets need short paths
        self.dir = self.folder.name
        self.conf = self.dir + "/smb.conf"
        os.chmod(self.dir, 0o755)
        os.mkdir(self.dir + "/share")
        os.chmod(self.dir + "/share", 0o777)
        names = ["-subj", "/CN=dc.picket.test", "-addext", "subjectAltName=IP:127.0.0.1"]
        files = ["-keyout", self.dir + "/key.pem", "-out", self.dir + "/ca.pem"]
        run("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", *names, *files)
        os.chmod(self.dir + "/key.pem", 0o600)
        settings = (
            f"--realm picket.test --domain PICKET --domain-sid {SID} --host-name dc --host-ip 127.0.0.1 "
            f"--server-role dc --dns-backend NONE --adminpass {PASSWORD} --targetdir {self.dir}"
        )
        run("samba-tool", "domain", "provision", "--configfile", lib.write("empty.conf", ""), *settings.split())
        with open(self.conf, "w") as file:
            file.write(CONFIGURATION.format(self.dir))
        self.tool("user", "create", "ana", PASSWORD)
        self.tool("group", "add", "claims")
        self.tool("group", "addmembers", "claims", "ana")
        self.ana, self.claims = self.sid("user", "ana"), self.sid("group", "claims")
        alone = ["unshare", "--pid", "--mount", "--fork", "--kill-child", "sh", "-c", SERVER, self.conf]
        lib.PROCESSES.append(subprocess.Popen(alone, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        deadline = time.time() + 120
        top = "rules('', 'D:P(A;OICI;0x1f01ff;;;WD)')"
        while not directory_answers(self.conf) or self.client("Administrator", top).returncode:
            assert time.time() < deadline, "Samba doesn't answer"
            time.sleep(0.3)
        self.client("Administrator", "share.savefile('claim.txt', b'Water in the cellar.')").check_returncode()

    def tool(self, *args):
        return run("samba-tool", *args, "--configfile", self.conf)

    def sid(self, kind, name):
        return self.tool(kind, "show", name, "--attributes", "objectSid").split()[-1]

    def client(self, user, statement):
        command = ["/usr/bin/python3", "-c", CLIENT + statement, self.conf, f"PICKET\\{user}%{PASSWORD}"]
        return subprocess.run(command, capture_output=True, text=True)

    def set_rules(self, entries):
        self.client("Administrator", f"rules('claim.txt', 'D:P{entries}')").check_returncode()

    def descriptor(self):
        """Returns the file's owner, group and lists, as the bytes that a client gets."""
        done = self.client("Administrator", "print(ndr.ndr_pack(share.get_acl('claim.txt', 0x57)).hex())")
        done.check_returncode()
        return done.stdout

    def ana_opens(self):
        done = self.client("ana", "share.loadfile('claim.txt')")
        assert not done.returncode or "3221225506" in done.stderr, done.stderr  # access is denied
        return not done.returncode

    def connect(self, source, *args):
        os.environ.update(PICKET_SOURCE_USER="Administrator@picket.test", PICKET_SOURCE_PASSWORD=PASSWORD)
        command = [lib.PICKET, "connect", "--dir", self.cluster.dir, "--once", "--source", source, *args]
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        lib.PROCESSES.append(process)
        return process

    def read_directory(self):
        address = "ldaps://127.0.0.1/DC=picket,DC=test"
        assert not self.connect("staff", "--directory-ca", self.dir + "/ca.pem", address).wait()

    def read_share(self):
        """Reads the directory too, since the share waits for that."""
        self.read_directory()
        share = self.connect("files", "smb://127.0.0.1/share")
        while share.poll() is None:
            self.read_directory()
        assert not share.returncode
