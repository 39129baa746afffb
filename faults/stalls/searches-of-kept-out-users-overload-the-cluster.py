"""The temps lose a folder of two million chunks, and a feed then moves it to where all staff read. From then on each of
a temp's searches by words takes seconds, on sound and current shards. Three such searches a second overload the
cluster: hardly any of them gets a full answer, and other people's searches take over a second or are refused. It
lasts until somebody lifts the revocation.

Promise: the brief's first two hard cases (a group loses 2M chunks; no retry loop of seconds), and
docs/reference/overload.md: one user's searches hold up nobody else's. Cause: internal/fanout/folders.go,
mayNameFolders, names a folder that a departure has closed only in a search by a vector alone. Any other is told of
its documents, 4,000 chunks a round, with the whole list in each call (skip.go), for up to 30 s. It is admitted as
one plain search. CONTROL=1 also puts a wall on the folder, so that the temps see exactly the same.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster, add, doc, finish, port, say

WORDS = "flood water damage cellar roof storm claim policy insured loss fire theft marine cargo vehicle injury liability premium renewal excess".split()
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:8])
c = Cluster(port(12400), "--shards", "2", "--replicas", "1", "--gateways", "1")


def load(prefix, folder, count):
    def batch(at):
        r, ids = random.Random(at), [f"{prefix}{i}" for i in range(at, at + 400)]
        c.perms(*[add("doc:" + i, "parent", folder) for i in ids])
        docs = [doc(i, *[" ".join(r.sample(WORDS, 4)) + f" w{r.randrange(5000)}x" for _ in range(25)]) for i in ids]
        for _ in range(100):
            if "token" in c.put(*docs, check=False, timeout=100):
                return
            time.sleep(0.3)
        raise RuntimeError("could not load")

    list(ThreadPoolExecutor(3).map(batch, range(0, count, 400)))


c.perms(
    add("folder:public", "viewer", "group:all"),
    add("folder:archive", "parent", "folder:claims"),
    *[
        x
        for g in ("temps", "handlers")
        for x in (add("folder:claims", "viewer", "group:" + g), add("group:all", "member", "group:" + g))
    ],
    *[add("group:" + g, "member", f"user:{g}{i}") for g in ("temps", "handlers") for i in range(1000)],
)
load("p", "folder:public", 400)
load("d", "folder:archive", 80000)
c.cli("revoke", "folder:claims", "viewer", "group:temps")
if os.environ.get("CONTROL"):
    c.perms(add("folder:archive", "blocked", "group:temps"))
c.perms(
    add("folder:archive", "parent", "folder:public"),
    key=c.cli("key", "create", "--scope", "permissions", "feed").stdout.strip(),
)
c.healthy("120s")
assert c.sees("handlers1", "d5") and not c.sees("temps1", "d5")


def search(group, i):
    began = time.time()
    r = c.search(f"{group}{i}", WORDS[i % 20], check=False, timeout=90)
    return time.time() - began, len(r.get("results", [])) == 10 and not r.get("partial")


def offer(group, rate, seconds):
    with ThreadPoolExecutor(300) as pool:
        calls = [time.sleep(1 / rate) or pool.submit(search, group, i) for i in range(rate * seconds)]
    out = [call.result() for call in calls]
    return (
        sum(full and took < 1 for took, full in out) / len(out),
        sum(full for _, full in out) / len(out),
        sorted(took for took, _ in out)[len(out) // 2],
    )


def show(who, o):
    return f"{who}: {o[1]:.0%} full, {o[0]:.0%} inside 1 s, median {o[2]:.3f} s"


alone = offer("handlers", 10, 8)
say(show("handlers alone", alone))
assert alone[0] > 0.9, "the machine is too slow"
one = search("temps", 0)[0]
with ThreadPoolExecutor(2) as pool:
    temps, beside = pool.map(lambda a: offer(*a), [("temps", 3, 30), ("handlers", 10, 30)])
finish(
    one > 2 and temps[0] < 0.5,
    f"one temp's search took {one:.2f} s. At 3 a second, {show('temps', temps)}; {show('handlers', beside)}",
)
