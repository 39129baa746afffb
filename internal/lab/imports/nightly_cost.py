"""Times an import of a night with 100 edits, among FILES files, for each of some binaries in turn.

    PICKET=bin/picket PYTHONPATH=faults python3 internal/lab/imports/nightly_cost.py FILES OTHER_BINARY...

Each binary has its own cluster, and all import the same share. An edit rewrites one of a file's 14 sentences, and every
tenth also moves a sentence from a walled file. The script fails unless the files that take those get the wall.
"""

import json
import os
import random
import resource
import sys
import time
from typing import Any

import lib
from lib import ROOT, Cluster, add, port, say, write

FILES, BINARIES = int(sys.argv[1]), [lib.PICKET, *sys.argv[2:]]
NIGHTS, EDITS = int(os.environ.get("NIGHTS", 3)), 100
SHAPE = ("--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
rand = random.Random(1)
WORDS = ["".join(rand.choices("aeioubcdfglmnprst", k=rand.randint(3, 9))) for _ in range(20_000)]


def sentence() -> str:
    return " ".join(rand.choices(WORDS, k=12)).capitalize() + "."


def name(n: int) -> str:
    return f"share/{n // 10_000}/{n // 100}/{n}.md"


def save(n: int) -> None:
    write(name(n), "\n\n".join(" ".join(texts[n][i : i + 7]) for i in range(0, len(texts[n]), 7)) + "\n")


def load(binary: str) -> Any:
    lib.PICKET = binary
    before, start = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    report = json.loads(clusters[binary].cli("import", "--folders", "--json", ROOT + "/share", timeout=3600).stdout)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    say(f"  {binary}: {time.monotonic() - start:.2f} s, the importer's CPU {cpu:.2f} s, replaced {report['replaced']}")
    return report


texts = [[sentence() for _ in range(14)] for _ in range(FILES)]
for n in range(FILES):
    save(n)
clusters: dict[str, Any] = {}
say(f"{FILES} files, the first import")
for i, binary in enumerate(BINARIES):
    lib.PICKET = binary
    clusters[binary] = Cluster(port(24000) + 100 * i, *SHAPE, name=f"cluster-{i}")
    load(binary)
    clusters[binary].perms(add("folder:share", "viewer", "user:ana"))

order = rand.sample(range(FILES), NIGHTS * EDITS)
for night in range(NIGHTS):
    edited = order[night * EDITS :][:EDITS]
    moves = [(edited[i], edited[i + 1]) for i in range(0, EDITS, 10)]
    for giver, taker in moves:
        texts[taker].append(texts[giver].pop())
    for n in edited:
        texts[n][0] = sentence()
        save(n)
    say(f"night {night + 1}")
    for binary, c in clusters.items():
        c.perms(*(add("doc:" + name(giver), "blocked", "user:ana") for giver, _ in moves))
        assert load(binary)["replaced"] == EDITS
        hidden = {n for n in edited if not c.sees("ana", name(n))}
        assert hidden == {n for move in moves for n in move}, hidden
for binary, c in clusters.items():
    size = sum(os.path.getsize(os.path.join(d, f)) for d, _, files in os.walk(c.dir + "/import-cache") for f in files)
    say(f"the cache of {binary}: {size / 1e6:.1f} MB")
