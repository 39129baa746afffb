"""Promise 7. A search has a typo, and the word that was meant is hidden while it runs. The answer may then be as typed,
with no correction and not `partial`, at a snapshot at which the user could still see the word. It shows nothing hidden.

Cause: the answer as typed is made first, and is returned if a survey at a later snapshot finds no correction
(plan.ReturnToTyped in gateway/read/search). CONTROL=1 hides another document.
"""

import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster, Json, add, doc, finish, port, remove

TRIES, SEARCHERS = 200, 4
letters = random.Random(1)
words = ["".join(letters.sample("bcdfghjklmnpqrtvw", 9)) for _ in range(TRIES)]
c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
put = c.put(*(doc(word, word) for word in words))["token"]
granted = c.perms(*(add("doc:" + name, "viewer", "user:ana") for word in words for name in (word, word + "-other")))
c.search("ana", words[0], put, granted["token"], wait=True)


def revision(token: str) -> int:
    return int(c.call("TokenService/DecodeToken", {"token": token})["permissionRevision"])


def search(typo: str) -> Json:
    return c.call("SearchService/Search", {"user": "ana", "text": typo, "mode": "SEARCH_MODE_KEYWORD"})


def uncorrected(typo: str, stop: threading.Event) -> list[Json]:
    answers = []
    while not stop.is_set():
        answers.append(search(typo))
    return [answer for answer in answers if not answer.get("corrections") and not answer.get("partial")]


with ThreadPoolExecutor(SEARCHERS) as pool:
    for i, word in enumerate(words):
        typo, stop = word[:3] + word[4:], threading.Event()
        assert search(typo)["corrections"][0]["words"] == [word]
        searchers = [pool.submit(uncorrected, typo, stop) for _ in range(SEARCHERS)]
        try:
            name = word + "-other" if os.environ.get("CONTROL") else word
            hidden = revision(c.perms(remove("doc:" + name, "viewer", "user:ana"))["token"])
        finally:
            stop.set()
        for answer in (answer for searcher in searchers for answer in searcher.result()):
            if (at := revision(answer["snapshot"])) < hidden:
                finish(
                    True, f"in try {i + 1} a typo was left at revision {at}, and its word was hidden only at {hidden}"
                )
finish(False, "every typo was corrected while its word could be seen")
