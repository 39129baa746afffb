"""The directory renames ana's account to anna. Somebody who knows her by the old name then suspends her and walls a
file off. Both commands succeed without a word, and she goes on reading everything as anna.

Promise 9 ("a restriction that would protect nothing is refused"); docs/reference/connect.md only says to restrict
the new name. directory/renames.go naming copies restrictions once, at the rename, though the cluster keeps the
record of her former name. With CONTROL=1 both commands come before the rename.
"""

import os

from domain import Domain
from lib import Cluster, finish, port

c = Cluster(port(23000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
d = Domain(c)
d.read_share()
assert c.sees("ana", "files/claim.txt")


def restrict():
    for command in (("suspend", "user:ana"), ("grant", "doc:files/claim.txt", "blocked", "user:ana")):
        done = c.cli(*command, check=False)
        if done.returncode or "anna" in done.text:
            finish(False, "the caller is told: " + done.text)


if os.environ.get("CONTROL"):
    restrict()
d.tool("user", "rename", "ana", "--samaccountname", "anna")
d.read_directory()
if not os.environ.get("CONTROL"):
    assert c.sees("anna", "files/claim.txt")
    restrict()
d.read_share()
finish(c.sees("anna", "files/claim.txt"), "she reads the file under her new name")
