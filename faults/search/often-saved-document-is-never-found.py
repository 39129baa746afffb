"""No fault. One writer saves a claim's diary (500 chunks) again and again, one put after another, for 40 s. Every
version has the word "flood", and GetDocument serves it throughout. But for all that time its reader's searches for
"flood" come back EMPTY and not partial, even with require_complete. HOW=small saves 20 chunks ten times a second,
which hides it from about five searches in six. HOW=wait also sends the latest put's token with wait_for_index, which
the manual offers as the cure.

Promise: C6 (new text is found within 30 s) and S1 (unless partial, an answer has all that is visible). The contract
lets each version be late, but here the document never arrives. Cause: a shard's hit on a superseded version is
dropped by the recheck, and nothing waits for or reads the new one, as gateway/read/search/overlay.go does for a
patch (noteIfPatched). A busy feed is also polled only every 100 ms (index/follow.go, followEvery), so what the shard
has is always one version old. CONTROL=1 saves another document instead.
"""

import os
import random
import threading
import time

from lib import Cluster, add, doc, finish, port

HOW, r = os.environ.get("HOW"), random.Random(1)
words = ["".join(r.choice("bcdfghklmnprstvw") + r.choice("aeiou") for _ in range(3)) for _ in range(20000)]
body = ["flood " + " ".join(r.choices(words, k=120)) for _ in range(20 if HOW == "small" else 500)]
c = Cluster(port(13400), "--shards", "1", "--replicas", "3", "--gateways", "1")
c.perms(add("doc:diary", "viewer", "user:ana"))
tokens = [c.put(doc("diary", *body))["token"]]
assert c.texts("ana", "flood", *tokens, wait=True)
done = threading.Event()


def save():
    while not done.wait(0.1 if HOW == "small" else 0):
        tokens.append(
            c.put(doc("other" if os.environ.get("CONTROL") else "diary", *body, f"entry {len(tokens)}"))["token"]
        )


writer = threading.Thread(target=save)
writer.start()
time.sleep(2)
last = began = time.time()
longest = empty = asked = 0
while time.time() - began < 40:
    more = {"at_least": tokens[-1:], "wait_for_index": True} if HOW == "wait" else {}
    reply = c.call(
        "SearchService/Search", {"user": "ana", "text": "flood", "require_complete": True, **more}, check=False
    )
    asked += 1
    if "code" in reply or reply.get("results"):
        last = time.time()
    else:
        empty, longest = empty + 1, max(longest, time.time() - last)
    if asked % 20 == 0:
        assert c.sees("ana", "diary")
    time.sleep(0.1)
done.set()
writer.join()
finish(
    empty > asked / 2,
    f"{empty} of {asked} complete answers were empty, for up to {longest:.0f} s on end, beside {len(tokens)} puts",
)
