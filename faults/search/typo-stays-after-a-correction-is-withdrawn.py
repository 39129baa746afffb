"""One write gives a user a document and takes another away, during her search for two words. The answer is not partial,
and leaves a word uncorrected that nothing of hers has at its snapshot, so it lacks what the correction finds.
Nothing hidden is shown.

Promise 7: corrections depend only on what the user may see at the snapshot. Cause: checkCorrected finds the first
typed word in the corrected results, and plan.Uncorrect then searches as typed with no survey
(gateway/read/search/typos.go, seeksTypos). CONTROL=1 gives her a document without the first word.
"""

import bisect
import os
import threading
import time

from lib import Cluster, add, doc, finish, port, remove

DOCS = [
    doc("own/a", "drainage cellar"),
    doc("own/b", "subsidence cellar"),
    doc("one/a", "subsidense cellar"),
    doc("other/a", "drainage cellar" if os.environ.get("CONTROL") else "drainege drainage cellar"),
]
QUERY = {"text": "drainege subsidense"}


def steps():
    return [[take("other")], [take("one"), give("other")], [give("one")]]


c = Cluster(port(7400), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")


def give(folder):
    return add("folder:" + folder, "viewer", "user:ana")


def take(folder):
    return remove("folder:" + folder, "viewer", "user:ana")


def search(**more):
    return c.call("SearchService/Search", {"user": "ana", "mode": "SEARCH_MODE_KEYWORD", **QUERY, **more})


def corrects(answer):
    return "subsidense" in [x["typed"] for x in answer.get("corrections", [])]


def revision(token):
    return int(c.call("TokenService/DecodeToken", {"token": token})["permissionRevision"])


put = c.put(*DOCS)["token"]
c.perms(
    *(add("doc:" + d["id"], "parent", "folder:" + d["id"].split("/")[0]) for d in DOCS),
    give("own"),
    give("one"),
    give("other"),
)
STEPS = steps()
HIDDEN = [take("one") in step for step in STEPS]
for step, is_hidden in zip(
    STEPS, HIDDEN, strict=False
):  # when all is calm, the word is corrected just while its folder is hidden
    assert corrects(search(at_least=[put, c.perms(*step)["token"]], wait_for_index=True)) == is_hidden
answers, writes, until = [], [], time.time() + 20


def ask():
    while time.time() < until:
        answers.append(search())


askers = [threading.Thread(target=ask) for _ in range(6)]
for t in askers:
    t.start()
while time.time() < until:
    writes += [c.perms(*step)["token"] for step in STEPS]
for t in askers:
    t.join()
writes = [revision(t) for t in writes]


def is_hidden(answer):
    return HIDDEN[(bisect.bisect_right(writes, revision(answer["snapshot"])) - 1) % len(STEPS)]


wrong = [a for a in answers if not a.get("partial") and not corrects(a) and is_hidden(a)]
finish(
    wrong,
    f"{len(wrong)} of {len(answers)} answers are not partial, and leave a word uncorrected that is hidden at their snapshot",
)
