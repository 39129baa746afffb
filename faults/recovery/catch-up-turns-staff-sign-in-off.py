"""A catch-up from all the old disks turns staff sign-in off without a word, if its settings changed at all since the
backup.

After the backup the operator adds an assistant's --audience, as integrating.md says to for MCP. The recovery follows
recovery.md: restore, catch-up ("This cluster is now as the old one last was"), release. All exit 0, `status` passes,
and no output mentions sign-in. Every member of staff, in the console and through MCP, gets "staff sign-in is not set
up". The settings are gone, so they can't be read back either. CONTROL=1 leaves the settings as they were.

Promise: B7, r/backup "makes it what the old one last was. Keys that it has already only lose rights". (Turning it
off is documented only for the list of a LATE catch-up, which has a line for it.) Cause: backup/catchup_replay.go
eachDifference passes every credential record that both sides have through credential.Narrow, which is meant for one
that was made here, and deletes sign-in settings that differ, even if ours are only the backup's.
"""

import os

import provider
from lib import ROOT, Cluster, add, doc, finish, say

SMALL = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
old, new = Cluster(11000, *SMALL, name="old"), Cluster(11200, *SMALL, name="new")
old.put(doc("claim", "Water entered the cellar."))
old.perms(add("doc:claim", "viewer", "user:ana"))
old.cli("sign-in", "--issuer", provider.issuer, "--audience", "picket")
old.cli("backup", ROOT + "/backup")
if not os.environ.get("CONTROL"):
    old.cli("sign-in", "--issuer", provider.issuer, "--audience", "picket", "--audience", "assistant")
token = provider.mint()
assert old.sees("ana", "claim", key=token)
old.stop(*old.nodes)
said = "\n".join(
    new.cli(*step).text for step in (["restore", ROOT + "/backup"], ["catch-up", old.dir + "/data"], ["release"])
)
say(said)
new.healthy()
reply = new.get("ana", "claim", key=token)
finish(
    "document" not in reply and "sign-in" not in said,
    "after the recovery ana gets: " + reply.get("message", "the claim"),
)
