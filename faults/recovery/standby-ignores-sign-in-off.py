"""A standby whose sign-in was set up before its restore lets staff tokens in after a planned hand-over, though sign-in
had been turned off.

The standby's site has URLs of its own, and a standby takes no writes, so its `picket sign-in` is run before `restore
--standby`. Later the provider's signing key leaks, and the operator runs `picket sign-in --off` on the live cluster,
as credentials.md says (HOW=audience: drops an application from the list instead). After `archive hand-over` and a
release with no gap, the token that the old cluster refused is served claims again. No output mentions sign-in. In
the same way a key that has a namesake on the standby is dropped in silence (that only refuses). CONTROL=1 sets up no
sign-in on the standby.

Promises: B8 (no gap after a hand-over), P9 (a restore lifts no restriction); r/backup has a late catch-up turn
sign-in off for any change. The manual nowhere says that a new cluster's own settings win. Cause: backup/restore.go
ownSettings, and replay.go writePermissions, which skips every later change to those records, also one that closes. A
catch-up passes the same records through credential.Narrow.
"""

import os
import time

import provider
from lib import ROOT, Cluster, add, doc, finish, say

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
old, new = Cluster(11000, *SMALL, name="old"), Cluster(11200, *SMALL, name="new")
URL, KEYFILE = "file://" + ROOT + "/archive", ROOT + "/archive.key"
old.put(doc("claim", "Water entered the cellar."))
old.perms(add("doc:claim", "viewer", "user:ana"))
SIGN_IN = ("sign-in", "--issuer", provider.issuer, "--audience", "console")
old.cli(*SIGN_IN, "--audience", "chat", "--resource", "https://picket.example/mcp")
if not os.environ.get("CONTROL"):
    new.cli(*SIGN_IN, "--audience", "chat", "--resource", "https://picket-dr.example/mcp")
old.cli("archive", "start", URL, "--key-file", KEYFILE)
said = new.cli("restore", URL, "--key-file", KEYFILE, "--standby").text
token = provider.mint(aud="chat")
assert old.sees("ana", "claim", key=token)
old.cli(*SIGN_IN) if os.environ.get("HOW") == "audience" else old.cli("sign-in", "--off")
time.sleep(1)
old.sees("ana", "claim")
assert old.get("ana", "claim", key=token)["code"] == "unauthenticated"
old.cli("archive", "hand-over")
r = new.cli("release", check=False)
say(said + "\n" + r.text)
if r.returncode and "sign-in" in r.text:
    finish(False, "the release names the settings")
assert r.returncode == 0
reply = new.get("ana", "claim", key=token)
finish("document" in reply, "the token that the old cluster refused gets: " + reply.get("message", "the claim"))
