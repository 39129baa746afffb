"""A feed renames a document into an open folder while its shard is slow, so the put takes a second or two. Meanwhile
the document is in service under its old id, in the deal's folder. Compliance puts a wall against Ben on that folder,
and has it acknowledged: Ben is refused the document, and a colleague still reads it there. Then the put is
acknowledged, and Ben is served the text under the new id, for good. A level on the folder (HOW=level) or a
revocation (HOW=revoke) is shed in the same way.

Promise 9 (a document's restrictions reach another id before that id serves the text). The colleague's read shows
that the wall came before the move, and a move that begins after the wall does carry it.

Cause: gateway/write/versions.go tryPut copies the old place's restrictions (moves.go carryRestrictions), then stages
the content, for as long as that takes, and then commits the move. Nothing checks that the old id's folders have
gained no restriction since the copy. Only what is written on the old id itself follows the link
(store/permissions/forward.go).

CONTROL=1 sends the put after the wall.
"""

import os
import threading
import time

from lib import Cluster, add, doc, finish, port, remove, say, within_limits

c = Cluster(port(7400), "--shards", "1", "--gateways", "1")
TEXT = "We will offer forty million for Quill Limited."


def feed(*rows):
    return c.call("PermissionService/WritePermissions", {"changes": list(rows), "source": "dms"})


def load(line):
    return c.call("DocumentService/PutDocuments", {"documents": [line], "load": {"source": "dms"}}, check=False)


feed(
    add("folder:archive", "viewer", "user:ben"),
    add("folder:deal", "viewer", "user:ben"),
    add("folder:deal", "viewer", "user:cy"),
    {"set_level": {"object": "user:cy", "level": 3}},
    add("doc:offer-3", "parent", "folder:deal"),
)
within_limits(load(doc("offer-3", TEXT)))
feed(add("doc:OFF-3", "parent", "folder:archive"))
assert c.sees("ben", "offer-3")

answer = {}
move = threading.Thread(
    target=lambda: answer.update(load(doc("OFF-3", TEXT, moved_from=["offer-3"], moved_at="2024-05-01T02:00:00Z")))
)
slow = c.names("index")[:2]
c.pause(*slow)
if not os.environ.get("CONTROL"):
    move.start()
time.sleep(1)
c.perms(
    {
        "level": {"set_level": {"object": "folder:deal", "level": 3}},
        "revoke": remove("folder:deal", "viewer", "user:ben"),
    }.get(os.environ.get("HOW"), add("folder:deal", "blocked", "user:ben"))
)


def allowed(user):
    return c.call(
        "SearchService/Check",
        {"user": user, "citations": [{"document_id": id, "version": 1} for id in ("offer-3", "OFF-3")]},
    )["allowed"]


ben, cy = allowed("ben"), allowed("cy")
say(f"after the restriction, [old id, new id]: ben {ben}, cy {cy}")
if os.environ.get("CONTROL"):
    move.start()
c.resume(*slow)
move.join()
if not cy[0]:
    finish(False, "the text had left the folder before the restriction")
assert not any(ben)
if "code" in answer:
    finish(False, "the put was refused: " + answer["message"])
found = c.texts("ben", "Quill offer", answer["token"], wait=True)
finish(c.sees("ben", "OFF-3") or TEXT in found, f"after the move, ben finds {found}")
