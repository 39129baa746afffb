"""A cluster that has handed over should refuse writes, but `settings` and `rotate admin-key` exit with 0 there.

CONTROL=1 tries a client's write instead.
"""

import os

from lib import ROOT, Cluster, finish, port

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
ARCHIVE = ("file://" + ROOT + "/archive", "--key-file", ROOT + "/archive.key")
old, new = Cluster(port(7400), *SMALL, name="old"), Cluster(port(7400) + 50, *SMALL, name="new")
old.cli("archive", "start", *ARCHIVE)
new.cli("restore", *ARCHIVE, "--standby")
old.cli("archive", "hand-over")
new.cli("release")
commands = [("settings", "--slow-search", "2s"), ("rotate", "admin-key")]
if os.environ.get("CONTROL"):
    commands = [("grant", "doc:a", "viewer", "user:ben")]
taken = [" ".join(command) for command in commands if old.cli(*command, check=False).returncode == 0]
finish(bool(taken), f"the fenced cluster took {taken}")
