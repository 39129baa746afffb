"""One writer saves a diary again and again, faster than its shard takes it in. A search with `count` then lacks it, and
isn't partial. So does one with facets, a sort or no text, and a plain one while another search is reading that diary.

Promises 5 and 7. HOW=facets, sort, browse, title, edit, long and modified show the other cases. Cause:
gateway/read/search/resaved.go takes only unchanged chunks under an unchanged title, for one ranked search at a time.
What it skips is late by one version, which under steady saves is for good. CONTROL=1 saves another document.
"""

import os
import random
import threading
import time

from lib import Cluster, Json, add, doc, finish, port

HOW, r = os.environ.get("HOW", "count"), random.Random(1)
words = ["".join(r.choice("bcdfghklmnprstvw") + r.choice("aeiou") for _ in range(3)) for _ in range(20000)]
chunks, length = (4200, 20) if HOW == "long" else (500, 120)
body = [("" if HOW == "edit" else "flood ") + " ".join(r.choices(words, k=length)) for _ in range(chunks)]
ASKS: dict[str, Json] = {
    "count": {"count": True},
    "facets": {"facets": ["kind"]},
    "sort": {"sort": "kind:asc"},
    "browse": {"text": "", "mode": "SEARCH_MODE_UNSPECIFIED", "filter": {"kind": "diary"}},
    "modified": {"filter": {"kind": "diary"}},
}
c = Cluster(port(13400), "--shards", "1", "--replicas", "3", "--store-replicas", "1", "--gateways", "1")
c.perms(add("doc:diary", "viewer", "user:ana"))
done = threading.Event()


def version(name: str, entry: int) -> Json:
    metadata = {"kind": "diary", "modified": str(entry if HOW == "modified" else 0)}
    return doc(name, *body, f"flood entry {entry}", title=f"Diary {entry if HOW == 'title' else 0}", metadata=metadata)


def save() -> None:
    entry = 0
    while not done.is_set():
        entry += 1
        c.put(version("other" if os.environ.get("CONTROL") else "diary", entry))


assert c.texts("ana", "flood", c.put(version("diary", 0))["token"], wait=True)
writer = threading.Thread(target=save)
writer.start()
time.sleep(2)
request = {"user": "ana", "text": "flood", "mode": "SEARCH_MODE_KEYWORD", "require_complete": True, **ASKS.get(HOW, {})}
began, empty, asked = time.time(), 0, 0
while time.time() - began < 33:
    reply = c.call("SearchService/Search", request, check=False)
    assert reply.get("code") != "invalid_argument", reply
    asked, empty = asked + 1, empty + ("code" not in reply and not reply.get("results"))
    time.sleep(0.1)
assert c.sees("ana", "diary")
done.set()
writer.join()
finish(empty > asked / 2, f"{empty} of {asked} complete answers were empty")
