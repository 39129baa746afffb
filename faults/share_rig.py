"""A cluster, a Samba domain with the shares `files` and `other`, and a running connector of the directory.

Paths are Picket's ids.
"""

import json
import os
import subprocess

import domain
import lib

SHELL = """
import json
other = smb.Conn('127.0.0.1', 'other', lp, who)
everyone = s.descriptor.from_sddl('D:P(A;OICI;0x1f01ff;;;WD)', s.dom_sid('S-1-5'))
other.set_acl('', everyone, s.SECINFO_DACL | s.SECINFO_PROTECTED_DACL)
handles = {}
for line in sys.stdin:
    exec(json.loads(line))
    print('ok', flush=True)
"""
SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def split(path: str) -> tuple[str, str]:
    source, below = path.split("/", 1)
    return {"files": "share"}.get(source, source), below.replace("/", "\\")


class Shares:
    def __init__(self) -> None:
        self.cluster = lib.Cluster(lib.port(23000), *SMALL)
        domain.CONFIGURATION += "[other]\npath = {0}/other\nread only = no\n"
        self.domain = d = domain.Domain(self.cluster)
        os.mkdir(d.dir + "/other")
        os.chmod(d.dir + "/other", 0o777)
        command = ["/usr/bin/python3", "-c", domain.CLIENT + SHELL, d.conf, f"PICKET\\Administrator%{domain.PASSWORD}"]
        self.client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        lib.PROCESSES.append(self.client)
        self.follow_directory()

    def follow_directory(self) -> None:
        self.domain.read_directory()
        flags = ["--source", "staff", "--every", "300ms", "--directory-ca", self.domain.dir + "/ca.pem"]
        command = [lib.PICKET, "connect", "--dir", self.cluster.dir, *flags, "ldaps://127.0.0.1/DC=picket,DC=test"]
        self.directory = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        lib.PROCESSES.append(self.directory)

    def at_server(self, statement: str) -> None:
        assert self.client.stdin and self.client.stdout
        self.client.stdin.write(json.dumps(statement).encode() + b"\n")
        self.client.stdin.flush()
        assert self.client.stdout.readline() == b"ok\n", statement

    def on_disk(self, path: str) -> str:
        share, below = split(path)
        return os.path.join(self.domain.dir, share, below.replace("\\", "/"))

    def make_folder(self, path: str) -> None:
        if "/" in path and not os.path.isdir(self.on_disk(path)):
            self.make_folder(os.path.dirname(path))
            self.at_server("{}.mkdir({!r})".format(*split(path)))

    def write(self, path: str, text: str | bytes) -> None:
        """Writes in place, as Notepad does."""
        self.make_folder(os.path.dirname(path))
        self.at_server("{}.savefile({!r}, {!r})".format(*split(path), text.encode() if isinstance(text, str) else text))

    def save(self, path: str, text: str) -> None:
        """Writes a new file and puts it in the old one's place, as Word does."""
        self.write(path + ".tmp", text)
        self.delete(path)
        self.rename(path + ".tmp", path)

    def delete(self, path: str) -> None:
        self.at_server(
            ("{}.deltree({!r})" if os.path.isdir(self.on_disk(path)) else "{}.unlink({!r})").format(*split(path))
        )

    def rename(self, old: str, new: str) -> None:
        self.make_folder(os.path.dirname(new))
        self.at_server("{}.rename({!r}, {!r})".format(*split(old), split(new)[1]))

    def lock(self, path: str) -> None:
        self.at_server("handles[{!r}] = {}.create({!r}, DesiredAccess=3, ShareAccess=0)".format(path, *split(path)))

    def unlock(self, path: str) -> None:
        self.at_server(f"{split(path)[0]}.close(handles[{path!r}])")

    def read(self, source: str = "files", *flags: str, check: bool = True) -> lib.Result:
        address = "smb://127.0.0.1/" + split(source + "/")[0]
        return self.cluster.cli("connect", "--once", "--source", source, *flags, address, check=check)
